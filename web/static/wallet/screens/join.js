// Becoming a member's device: from a steward's invitation, or from the recovery sheet.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { choices, field, link, notice } from "../../common/widgets.js";
import { dateAdvice } from "../clock.js";
import { money } from "../format.js";
import { language, languages, t } from "../language.js";
import { askToKeepData } from "../offline.js";
import { brand, code, deviceName, form, lastUsed, signalChoice, verdict } from "../parts.js";
import { explain } from "../problems.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, startOver, state } from "../state.js";
import { sync, syncSoon } from "../sync.js";
import { installFirst } from "./install.js";
import { ofLostOrders } from "./regular.js";

const maxDevices = 5;
/** @type {[RegExp, string][]} */
const deviceKinds = [[/iPhone/, "iPhone"], [/iPad/, "iPad"], [/Android.*Mobile/, "phone"], [/Android/, "tablet"], [/Windows|Mac|Linux|CrOS/, "computer"]];

export function welcome() {
  const point = (picture, text) => h("li", {}, icon(picture), text);
  return {
    title: t.appName,
    header: [brand(t.appName, state.cooperative), link("language", ".plain", icon("globe"), languages[language])],
    body: [
      h("section.welcome", {},
        h("h2", {}, t.welcome.headline),
        h("ul", {}, point("offline", t.welcome.offline), point("scan", t.welcome.receipts), point("shield", t.welcome.confirmed)),
      ),
      link("invited", ".primary", t.welcome.invited),
      link("restore", "", t.welcome.restore),
      h("p.small.soft.centred", {}, t.welcome.noInvitation),
      link("checkProof", ".plain", t.proof.check),
    ],
  };
}

/** A link may carry the key after the #, which a browser never sends to a server. */
function joinScreen(invited) {
  const words = invited ? t.join.invited : t.join.restore;
  return (key, signal) => {
    if (key) return nameDevice({ key, invited });
    const use = (text) => call("readKey", { key: text, invited }).then(
      (scanned) => present(nameDevice, scanned),
      (error) => (error.code === "is_sheet" ? present(whoseSheet, text) : Promise.reject(error)),
    );
    return { title: words.title, back: "home", body: scanner({ prompt: words.prompt, use, signal }) };
  };
}

export const invited = installFirst(joinScreen(true));
export const restore = installFirst(joinScreen(false));

/**
 * Words that were given as an invitation are a recovery sheet's. They are safe to use only if nobody else has them.
 * @param {string} key
 */
function whoseSheet(key) {
  const submit = async () => present(nameDevice, await call("readKey", { key, invited: false }));
  return {
    title: t.join.restore.title,
    back: "home",
    body: [h("p", {}, t.join.isSheet), form({ label: t.join.ownSheet, submit }), notice("warn", t.join.sentSheet)],
  };
}

function nameDevice({ key, invited, devices = undefined }) {
  const old = !invited && oldDevices(key, devices);
  const submit = async ({ name, online, receiveOnly, ...ticked }) => {
    const replaces = Object.values(ticked).map(Number);
    if (old && !replaces.length) await old.checkNoneIsReplaced();
    await change("join", { key, invited, name, online: Boolean(online), receiveOnly: Boolean(receiveOnly), replaces });
    go("home");
    askToKeepData();
    syncSoon();
  };
  const others = old ? old.choices : notice("info", t.join.onlyDevice);
  // Both choices start off. "Always has signal" cut refusals in town from 3.58% to 1.07%
  // (journal/grant-sizing.md), but the device then carries little, so it is only for one that does. receiveOnly
  // keeps staff from spending, and from refunding (journal/market-day.md).
  const staff = { name: "receiveOnly", ...t.join.receiveOnly, ...(state.rules < 2 && { detail: t.join.seesAll }) };
  const fields = [nameField(), others, signalChoice(false), old && choices(t.join.staff, "checkbox", [staff], t.till.printAgain)];
  return { title: t.join.nameTitle, back: "home", body: form({ fields, label: t.join.start, submit }) };
}

/** Suggests the phone's model where the browser tells it, so that a member's devices are not all "Android phone". */
function nameField() {
  const kind = deviceKinds.find(([sign]) => sign.test(navigator.userAgent))?.[1] ?? "phone";
  const name = field("name", t.join.deviceName, { required: true, maxlength: 64, value: t.join.kinds[kind], hint: t.join.deviceNameHint });
  // Only the default is set, so what the member has typed meanwhile stays.
  navigator.userAgentData?.getHighEntropyValues(["model"]).then(({ model }) => model && (name.querySelector("input").defaultValue = model));
  return name;
}

/** Offers the account's devices for replacing, the longest unused first, once the committee has listed them. */
function oldDevices(key, known) {
  const place = h("div", { hidden: true });
  const option = (d) => ({ name: `device-${d.device}`, value: d.device, label: deviceName(d), detail: `${lastUsed(d)} · ${t.join.carries(money(d.escrow))}` });
  const isFull = (devices) => devices.filter((d) => !d.lost).length >= maxDevices;
  let shown;
  function show(devices) {
    if (shown) return;
    shown = devices.sort((a, b) => (a.used ?? 0) - (b.used ?? 0));
    fill(place, choices(t.join.replaces, "checkbox", shown.map(option), `${isFull(shown) ? t.join.full : t.join.replacesHint} ${ofLostOrders()}`));
    place.hidden = shown.length === 0;
  }
  const list = () => call("devicesOf", { key }).then(show);
  if (known) show(known);
  else list().catch(() => {}); // the form asks again, and shows why that fails

  /** Ticking nothing is an answer only if the member has seen the question. */
  async function checkNoneIsReplaced() {
    const asked = Boolean(shown);
    if (!asked) await list();
    const code = isFull(shown) ? "too_many_devices" : !asked && shown.length > 0 && "not_asked";
    if (code) throw Object.assign(new Error(), { code });
  }
  return { choices: place, checkNoneIsReplaced };
}

export function enrolling() {
  const stuck = Boolean(state.syncError);
  const progress = stuck
    ? verdict("warn", "alert", t.join.stuck, h("p", {}, state.syncError === "unavailable" ? [t.join.needsSignal, " ", dateAdvice()] : explain(state.syncError)))
    : verdict("good", "sync", t.join.working, h("p.soft", {}, t.join.needsSignal));
  return {
    title: t.join.working,
    header: brand(t.appName, state.cooperative),
    watch: () => [state.syncError, state.mayStartOver],
    body: [
      h("div.card", { role: "status" }, progress),
      stuck && h("button.button.primary", { onclick: () => sync() }, t.tryAgain),
      stuck && state.mayStartOver && form({ label: t.join.startOver, style: "", submit: startOver }),
    ],
  };
}

export function recoverySheet(_, signal) {
  const key = h("ol.words", { id: "recovery-key", lang: "en", dir: "ltr", translate: "no" });
  const text = call("recoveryKey");
  text.then((secret) => fill(key, secret.split("-").map((word) => h("li", {}, word))));
  return {
    title: t.sheet.title,
    watch: () => state.name,
    body: [
      h("p", {}, t.sheet.why),
      h("section.card.sheet.stack.tight", {},
        h("h2.centred", {}, t.sheet.heading(state.cooperative)),
        h("p.small.soft.centred", {}, [state.name, state.account].filter(Boolean).join(" · ")),
        code(text, t.sheet.codeLabel, signal),
        key,
        h("p.small.soft.centred", {}, t.sheet.warning),
      ),
      h("button.button", { onclick: () => print() }, icon("print"), t.sheet.print),
      h("button.button.primary", { onclick: () => present(readBack) }, t.sheet.kept),
    ],
  };
}

/** Asks for a word from each third of the sheet, before the wallet forgets the only other copy. */
function readBack() {
  const numbers = [1, 6, 12].map((first) => first + Math.floor(Math.random() * 5));
  const fields = numbers.map((n) => field(n, t.sheet.word(n), { required: true, autofocus: true, autocapitalize: "off", spellcheck: "false" }));
  return {
    title: t.sheet.checkTitle,
    back: "home",
    body: [h("p", {}, t.sheet.check), form({ fields, label: t.sheet.finish, submit: (words) => change("forgetRecoveryKey", words) })],
  };
}
