// Adding, pausing, losing and retiring devices.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { facts, link, notice } from "../../common/widgets.js";
import { money } from "../format.js";
import { t } from "../language.js";
import { badNews, brand, claimFact, codeCard, deviceName, form, paymentTitle, verdict } from "../parts.js";
import { explain, problemOf } from "../problems.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, startOver, state } from "../state.js";
import { sync, syncSoon } from "../sync.js";
import { ofLostOrders } from "./regular.js";
import { settings } from "./settings.js";

const paragraphs = (texts) => texts.map((text) => h("p", {}, text));

/** Gives an order, and goes to a screen which then shows its effect. */
async function order(method, args, next = "settings") {
  await change(method, args);
  go(next);
  syncSoon();
}

/** Asks for the recovery sheet. The key is used for this one order, and not kept. */
function withSheet({ title, method, args = {}, next = undefined }, signal) {
  const use = (key) => order(method, { ...args, key }, next);
  return { title, back: "settings", body: scanner({ prompt: t.join.restore.prompt, use, signal }) };
}

export function addDevice(_, signal) {
  const address = new URL("./#restore", location.href).href;
  return {
    title: t.addDevice.title,
    back: "settings",
    body: [h("ol.steps", {}, t.addDevice.steps.map((step) => h("li", {}, step))), codeCard(address, t.addDevice.codeLabel, signal)],
  };
}

/** A steward's invitation, on a wallet that has joined already, replaces a lost recovery sheet. */
export function newSheet(key, signal) {
  const page = { title: t.newSheet.title, back: "settings" };
  const use = async (text) => present(newSheet, (await call("readKey", { key: text, invited: true })).key);
  if (!key) return { ...page, body: [h("p", {}, t.newSheet.ask), scanner({ prompt: t.join.invited.prompt, use, signal })] };
  async function submit() {
    await change("newSheet", { key });
    await sync({ read: true });
    go("home");
  }
  const others = (state.funds?.devices ?? []).filter((d) => !d.lost && d.device !== state.device).map(deviceName);
  // The usual advice, to ask for a new invitation, would cost the member their other devices.
  const whyNot = (code) => (problemOf(code) === "oldPaper" ? t.newSheet.spent : explain(code));
  const offer = () => [
    h("p", {}, t.newSheet.what),
    others.length > 0 && notice("warn", t.newSheet.others(others.join(", "))),
    form({ label: t.next, submit, explain: whyNot }),
  ];
  const refusal = ({ code }) => [h("p", {}, t.newSheet.joined), notice("info", whyNot(code)), link("home", ".primary", t.sheet.finish)];
  const place = h("div.stack", { role: "status" }, h("p.soft", {}, t.gap.asking));
  call("checkInvitation", { key }).then(offer, refusal).then((body) => fill(place, body));
  return { ...page, title: t.join.invited.title, body: place };
}

/** A wallet that an accepted loss has dropped is added again with its account's sheet, which may be a new one. */
export function rejoin(_, signal) {
  if (!state.dropped) return settings();
  const page = { title: t.rejoin.title, back: "home" };
  const otherNumber = () => ({ ...page, body: [notice("warn", t.rejoin.otherNumber), link("home", ".primary", t.done)] });
  async function use(key) {
    try {
      await change("rejoin", { key });
    } catch (error) {
      if (error.code !== "stranded") throw error;
      syncSoon(); // it can still hand in its receipts
      return signal.aborted || present(otherNumber);
    }
    await sync({ read: true, handIn: true }).catch(() => {}); // the failure is in state.syncError
    if (!signal.aborted) go("home");
  }
  return { ...page, body: [paragraphs(t.rejoin.what), notice("warn", t.rejoin.paidTwice), scanner({ prompt: t.join.restore.prompt, use, signal })] };
}

export function pause(_, signal) {
  if (state.funds?.paused) return withSheet({ title: t.pause.lift, method: "resume" }, signal);
  const submit = async () => (state.receiveOnly ? present(withSheet, { title: t.pause.title, method: "pause" }) : order("pause"));
  return {
    title: t.pause.title,
    back: "settings",
    body: [paragraphs(t.pause.what), notice("warn", t.pause.needsSheet), form({ label: t.pause.now, style: ".danger", submit })],
  };
}

export function reportLost(id) {
  const device = state.funds?.devices.find((d) => String(d.device) === id);
  if (!device) return settings();
  const risk = state.receiveOnly ? t.lost.unknownRisk : t.lost.risk(money(device.escrow + (device.given_back ?? 0)));
  const next = () => present(withSheet, { title: t.lost.title, method: "reportLost", args: { device: device.device }, next: state.receiveOnly ? "settings" : "funds" });
  return {
    title: t.lost.title,
    back: "settings",
    body: [paragraphs([t.lost.what(deviceName(device)), risk]), !device.receive_only && notice("warn", ofLostOrders()), h("button.button.danger", { onclick: next }, t.lost.next)],
  };
}

/** The receipts that the wallet still waits to be paid for. */
const unpaid = () => state.payments.filter((p) => p.claim && p.status !== "refused");

const claims = () => unpaid().map((p) => facts([paymentTitle(p), money(p.amount)], claimFact(p)));

/** Hands in all that it can, however often it is called. */
const retireAnyway = () => change("retireAnyway");

export function retire() {
  const anyway = h("div.stack");
  async function submit() {
    try {
      await change("retire");
    } catch (error) {
      fill(anyway, error.code === "receipts_waiting" && [claims(), notice("warn", t.retire.forgo), form({ label: t.retire.anyway, style: ".danger", submit: retireAnyway })]);
      if (error.code === "receipts_waiting" && unpaid().some((p) => p.reason === "stranded")) error.code = "stranded"; // waiting will not help
      throw error;
    }
  }
  return {
    title: t.retire.title,
    back: "settings",
    body: [paragraphs([...(state.stopped === "stranded" ? [t.retire.stranded] : t.retire.what), t.till.printAgain]), state.standing.length > 0 && notice("warn", state.rules >= 4 ? t.regular.movesOn : t.regular.endsHere), notice("warn", t.retire.needsSheet), form({ label: t.retire.title, style: ".danger", submit }), anyway],
  };
}

export function retired() {
  return {
    title: t.retire.done,
    header: brand(t.appName, state.cooperative),
    watch: () => [state.notices, state.mayStartOver, unpaid()],
    body: [
      h("div.card", {}, verdict("good", "check", t.retire.done, h("p.soft", {}, state.stopped === "stranded" ? t.retire.doneStranded : t.retire.doneDetail))),
      badNews(),
      unpaid().length > 0 && [notice("warn", t.retire.unpaid), claims(), form({ label: t.tryAgain, submit: retireAnyway })],
      state.mayStartOver && form({ label: t.retire.erase, style: unpaid().length > 0 ? ".danger" : undefined, submit: startOver }),
    ],
  };
}
