// The account's devices, this device's own settings, and the screen for a wallet that cannot start.

import { isCapPending, isCapped } from "../../common/cap.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { choices, facts, link, list, notice, row, section } from "../../common/widgets.js";
import { deadline, moment, money } from "../format.js";
import { chooseLanguage, language, languages, t } from "../language.js";
import { brand, deviceName, form, lastUsed, signalChoice } from "../parts.js";
import { explain } from "../problems.js";
import { go } from "../shell.js";
import { change, state } from "../state.js";
import { syncBriefly, syncSoon } from "../sync.js";
import { bookkeeperRow } from "./bookkeeper.js";
import { carryRow } from "./funds.js";
import { parcelsRow } from "./parcels.js";

export function settings() {
  const paused = state.funds?.paused;
  const devices = (state.funds?.devices ?? []).filter((device) => !device.lost).map(deviceRow);
  return {
    title: t.tabs.settings,
    tab: "settings",
    watch: () => [state.funds, state.worksOffline, state.want, state.online, state.carrying],
    body: [
      section(t.settings.devices, list([...devices, row({ address: "addDevice", badge: icon("plus"), title: t.addDevice.title })])),
      section(t.settings.here, list([
        row({ address: "language", badge: icon("globe"), title: t.settings.language, detail: languages[language] }),
        !state.receiveOnly && carryRow(),
        !state.receiveOnly && row({ address: "signal", badge: icon("pulse"), title: t.signal.title, detail: t.signal[state.online ? "always" : "sometimes"].label }),
        parcelsRow(),
        row({ address: "terms", badge: icon("shield"), title: t.terms.title, detail: t.terms.what }),
      ])),
      section(t.settings.safety, list([
        row({ address: "lock", badge: icon("lock"), title: t.lock.title, detail: t.lock.kinds[state.lock.kind] ?? t.lock.off }),
        row({ address: "pause", badge: icon("pause"), title: paused ? t.pause.lift : t.pause.title, detail: paused ? t.pause.on : t.pause.when }),
        !state.receiveOnly && row({ address: "invited", badge: icon("key"), title: t.newSheet.title, detail: t.newSheet.when }),
        bookkeeperRow(),
        row({ address: "retire", badge: icon("cross"), title: t.retire.title, detail: t.retire.when }),
      ])),
      section(t.settings.about, facts(
        [t.settings.cooperative, state.cooperative],
        [t.pay.account, state.account],
        state.funds && [t.settings.lastSync, moment(state.funds.time)],
        [t.settings.worksOffline, state.worksOffline ? t.yes : t.notYet],
      )),
    ],
  };
}

function deviceRow(d) {
  const detail = [d.device === state.device ? t.settings.thisOne : !state.receiveOnly && lastUsed(d), d.main && t.main.mark, isCapPending(d) && t.cap.pending].filter(Boolean).join(" · ");
  return row({ address: `device/${d.device}`, badge: icon("phone"), title: deviceName(d), detail });
}

export function device(id) {
  const find = () => state.funds?.devices.find((d) => String(d.device) === id && !d.lost);
  const d = find();
  if (!d) return settings();
  const own = d.device === state.device;
  return {
    title: deviceName(d),
    back: "settings",
    watch: find,
    body: [
      facts(!state.receiveOnly && [t.settings.carries, money(own ? state.remaining : d.escrow)], [t.main.mark, d.main ? t.yes : t.no], isCapped(d) && [isCapPending(d) ? t.cap.pending : t.cap.title, money(d.cap)]),
      isCapPending(d) && notice("warn", t.cap.notHeard(money(d.escrow), deadline(d.expires))),
      h("p", {}, d.receive_only ? t.home.receiveOnly : t.main.what),
      !d.main && !d.receive_only && !state.receiveOnly && makeMain(d.device, "settings"),
      !own && link(`reportLost/${id}`, "", t.lost.title),
    ],
  };
}

/** The one button that makes a device the main one. */
export function makeMain(device, next) {
  async function submit() {
    await change("setMain", { device });
    await syncBriefly().catch(() => {}); // the failure is in state.syncError
    go(next);
  }
  const own = device === state.device;
  const fields = own && state.want !== null && h("p.small.soft", {}, t.main.fixed(money(state.want)));
  return form({ fields, label: own ? t.main.makeThis : t.main.makeThat, style: "", submit });
}

export function signal() {
  async function submit({ online }) {
    await change("setOnline", { online: Boolean(online) });
    go("settings");
    syncSoon();
  }
  return { title: t.signal.title, back: "settings", body: form({ fields: signalChoice(state.online), label: t.save, submit }) };
}

export function pickLanguage() {
  const back = state.phase === "new" ? "home" : "settings";
  const options = Object.entries(languages).map(([tag, name]) => ({ name: "tag", value: tag, checked: tag === language, label: h("span", { lang: tag }, name) }));
  function submit({ tag }) {
    go(back);
    chooseLanguage(tag);
  }
  return { title: t.settings.language, back, body: form({ fields: choices(t.settings.whichLanguage, "radio", options), label: t.save, submit }) };
}

export function broken(error) {
  const firstLoad = error.code === "stopped" && !navigator.serviceWorker?.controller;
  return {
    title: t.broken.title,
    header: brand(t.broken.title),
    body: [
      firstLoad ? notice("warn", t.broken.download) : [notice("bad", explain(error.code)), h("p", {}, t.broken.keepData)],
      h("button.button.primary", { onclick: () => location.reload() }, t.tryAgain),
      h("details.small.soft", {}, h("summary", {}, t.broken.details), h("p.code", {}, error.message)),
    ],
  };
}
