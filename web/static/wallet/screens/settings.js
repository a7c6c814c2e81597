// The account's devices, this device's own settings, and the screen for a wallet that cannot start.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { chip, facts, list, notice, row, section } from "../../common/widgets.js";
import { explain, moment } from "../format.js";
import { askToKeepData } from "../offline.js";
import { brand } from "../parts.js";
import { state } from "../state.js";
import { t } from "../strings.js";

export function settings() {
  const paused = state.funds?.paused;
  const devices = (state.funds?.devices ?? []).filter((device) => !device.lost).map(deviceRow);
  return {
    title: t.tabs.settings,
    tab: "settings",
    watch: () => [state.funds, state.storageAtRisk, state.worksOffline],
    body: [
      state.storageAtRisk && notice("warn", t.settings.storageHow, " ", h("button", { onclick: askToKeepData }, t.tryAgain)),
      section(t.settings.devices, list([...devices, row({ address: "addDevice", badge: icon("plus"), title: t.addDevice.title })])),
      section(t.settings.safety, list([
        row({ address: "changePin", badge: icon("lock"), title: t.pin.title, detail: state.hasPin ? t.pin.on : t.pin.off }),
        row({ address: "pause", badge: icon("pause"), title: paused ? t.pause.lift : t.pause.title, detail: paused ? t.pause.on : t.pause.when }),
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

function deviceRow({ device, name }) {
  const common = { badge: icon("phone"), title: name || t.settings.unnamed(device) };
  if (device === state.device) return row({ ...common, end: chip("good", "check", t.settings.thisOne) });
  return row({ ...common, address: `reportLost/${device}`, detail: t.lost.title });
}

export function broken(error) {
  return {
    title: t.broken.title,
    header: brand(t.broken.title),
    body: [
      notice("bad", explain(error.code)),
      h("p", {}, t.broken.keepData),
      h("button.button.primary", { onclick: () => location.reload() }, t.tryAgain),
      h("details.small.soft", {}, h("summary", {}, t.broken.details), h("p.code", {}, error.message)),
    ],
  };
}
