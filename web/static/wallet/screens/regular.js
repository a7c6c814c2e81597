// Standing orders: payments that this device makes again and again, when it syncs.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { chip, choices, facts, field, link, list, notice, row } from "../../common/widgets.js";
import { fullDate, money } from "../format.js";
import { t } from "../language.js";
import { amountField, deviceName, form, nameOf, noteField } from "../parts.js";
import { explain } from "../problems.js";
import { go, present } from "../shell.js";
import { change, state } from "../state.js";
import { syncSoon } from "../sync.js";
import { expectedName, withNameCheck } from "./namecheck.js";
import { payee } from "./pay.js";

/** @typedef {{id: string, to: string, name?: string, amount: number, ref?: string, every: string, next?: string, last?: string, due: number, why?: string, from_device?: number}} Order */

/** @param {string} date like 2027-01-31 */
const dayOf = (date) => fullDate(new Date(`${date}T12:00`).getTime());

/** @type {() => Promise<string>} It is empty if the device cannot be sure of the date. */
const today = () => call("today").catch(() => "");

/**
 * An order that is due is no news while a sync may be about to pay it. One that a lost device has left is news before it is due.
 * @param {Order} order
 */
const isLate = ({ due, why, from_device }) => (due > 0 || from_device > 0) && Boolean(why || !["idle", "syncing"].includes(state.link));

/** @param {Order} order */
function whyLate({ to, name, amount, next, due, why, from_device }) {
  if (from_device) return [t.regular.left(money(amount), nameOf(to, name)), t.regular.whyLeft[why] ?? t.regular.whyLeft.resumed, due > 0 && t.regular.leftDue(due)].filter(Boolean).join(" ");
  const reason = why ? (t.regular.why[why] ?? explain(why)) : t.regular.needsSignal;
  return `${t.regular.notPaid(money(amount), nameOf(to, name), dayOf(next))} ${reason}`;
}

/** @param {Order} order */
const addressOf = ({ id }) => `regular/${encodeURIComponent(id)}`;

/** @param {{next?: string, why?: string}} order */
const nextOf = ({ next, why }) => (next ? dayOf(next) : why === "lost" ? t.regular.stopped : t.regular.finished);

/** Says what becomes of a lost device's orders. Before version 4 of the rules, the cooperative keeps no list of them. */
export const ofLostOrders = () => (state.rules >= 4 ? t.regular.outliveIt : t.regular.goWithIt);

/** @param {{device: number, lost: boolean, memo?: {hash?: string}}} other */
const hasOwnOrders = ({ device, lost, memo }) => !lost && device !== state.device && Boolean(memo?.hash);

/** For the first screen. */
export const lateOrders = () => state.standing.filter(isLate).map((order) => notice("warn", whyLate(order), " ", h("a", { href: `#${addressOf(order)}` }, t.regular.see)));

/** @param {string} id of one order, or empty for the list */
export function regular(id) {
  const order = state.standing.find((one) => addressOf(one) === `regular/${id}`);
  const watch = () => [state.standing.map((one) => [one, isLate(one)]), state.funds?.devices?.map(hasOwnOrders)];
  if (order) return { title: t.regular.one, back: "regular", watch, body: details(order) };
  return {
    title: t.regular.title,
    back: "pay",
    watch,
    body: [
      h("p", {}, t.regular.what),
      state.rules < 4 && state.funds?.devices?.some((device) => device.lost && !device.receive_only) && notice("info", t.regular.goWithIt),
      state.funds?.devices?.filter(hasOwnOrders).map((other) => notice("info", t.regular.elsewhere(deviceName(other)))),
      state.standing.length > 0 && list(state.standing.map(orderRow)),
      link("newRegular", ".primary", icon("plus"), t.regular.make),
    ],
  };
}

/** @param {Order} order */
function orderRow(order) {
  const { to, name, amount, ref, every, from_device } = order;
  const detail = [ref && [h("bdi", {}, ref), " · "], t.regular.every[every], " · ", nextOf(order)];
  const end = [h("span.figure", {}, money(amount)), isLate(order) && chip("warn", "alert", from_device ? t.regular.review : t.status.refused)];
  return row({ address: addressOf(order), badge: icon("sync"), title: nameOf(to, name), detail, end });
}

/** @type {(order: Omit<Order, "id" | "due">, expected?: string) => unknown[]} */
const summary = ({ to, name, amount, ref, every, next, last, why }, expected) => [
  h("div.verdict", {}, h("h2", {}, t.regular.every[every]), h("p.figure", {}, money(amount))),
  withNameCheck(payee({ account: to, name }), to, expected),
  facts(ref && [t.reference, h("bdi", {}, ref)], [t.regular.next, nextOf({ next, why })], last && [t.regular.ends, dayOf(last)]),
];

/** @param {Order} order */
function details(order) {
  const { id } = order;
  return [
    isLate(order) && notice("warn", whyLate(order)),
    summary(order),
    ["needs_review", "bounced", "seems_repeated"].includes(order.why) && form({ label: t.regular.resume, submit: () => change("resumeStanding", { id }).then(syncSoon) }),
    h("button.button", { onclick: () => present(confirmStop, order) }, t.regular.stop),
  ];
}

/** @param {Order} order */
function confirmStop(order) {
  const stepBack = () => go(addressOf(order));
  const submit = () => change("cancelStanding", { id: order.id }).then(() => (go("regular"), syncSoon()));
  return {
    title: t.regular.stop,
    stepBack,
    body: [notice("warn", t.regular.stopping), summary(order), form({ label: t.regular.stopNow, style: ".danger", submit }), h("button.button", { onclick: stepBack }, t.regular.keep)],
  };
}

/**
 * @param {string} _
 * @param {AbortSignal} signal
 */
export function newRegular(_, signal) {
  today().then((first) => signal.aborted || present(ask, { every: "month", first, earliest: first }));
  return { title: t.regular.make, back: "regular", body: [] };
}

/** @param {Record<string, string>} entered */
function ask(entered) {
  async function submit(typed) {
    const { account, amount, note, every, first, last } = typed;
    const attempt = `${Date.now()}-${crypto.randomUUID()}`; // orders are listed, and paid, in the order of these names
    const ordering = { draft: { ...(await call("draft", { account, amount, note })), attempt }, every, first, last };
    await check({ ordering, typed: { ...typed, earliest: entered.earliest } });
  }
  const periods = ["week", "fortnight", "month", "quarter", "year"].map((value) => ({ name: "every", value, checked: value === entered.every, label: t.regular.every[value] }));
  const fields = [
    field("account", t.pay.account, { required: true, autofocus: true, inputmode: "numeric", value: entered.account }),
    expectedName(entered.expected),
    amountField(t.amount, { required: true, value: entered.amount }),
    noteField({}, { value: entered.note }),
    choices(t.regular.howOften, "radio", periods),
    field("first", t.regular.first, { type: "date", required: true, min: entered.earliest, value: entered.first }),
    field("last", t.regular.last, { type: "date", min: entered.earliest, value: entered.last }),
  ];
  return { title: t.regular.make, back: "regular", body: form({ fields, label: t.next, submit }) };
}

/** @param {{ordering: any, typed: Record<string, string>}} drafted */
async function check({ ordering, typed }) {
  present(confirm, { ordering: { ...ordering, despite: await call("checkStanding", ordering) }, typed, startsToday: ordering.first === (await today()) });
}

/** @param {{ordering: any, typed: Record<string, string>, startsToday: boolean}} checked */
function confirm({ ordering, typed, startsToday }) {
  const { draft, every, first, last, despite } = ordering;
  const { repeats, orders } = despite;
  const stepBack = () => present(ask, typed);
  async function submit() {
    try {
      await change("addStanding", ordering);
    } catch (error) {
      if (error.code !== "ask_again") throw error;
      return check({ ordering, typed });
    }
    go("regular");
    syncSoon();
  }
  return {
    title: t.regular.make,
    stepBack,
    body: [
      summary({ to: draft.account, name: draft.name, amount: draft.amount, ref: draft.note, every, next: first, last }, typed.expected),
      orders > 0 && notice("warn", t.regular.another),
      notice("info", t.regular.onlyHere),
      repeats && h("div", { role: "alert" }, notice("warn", t.regular.paidAlready(money(repeats.amount), fullDate(repeats.time)))),
      repeats && h("button.button.primary", { onclick: stepBack }, t.regular.startLater),
      form({ label: repeats ? t.regular.startAnyway : startsToday ? t.regular.startNow : t.regular.start, style: repeats ? "" : undefined, submit }),
    ],
  };
}
