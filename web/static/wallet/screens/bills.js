// Billing somebody who is elsewhere: a request as a link or a picture, and the list of those that are unpaid. pay.js opens such a link.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { chip, facts, link, list, notice, row, section } from "../../common/widgets.js";
import { dated, money } from "../format.js";
import { t } from "../language.js";
import { fetchOlder } from "../older.js";
import { amountField, attestedName, code, copyButton, failure, form, nameOf, noteField, statusChip } from "../parts.js";
import { go } from "../shell.js";
import { change, follow, state } from "../state.js";
import { sync } from "../sync.js";

/** @typedef {{id: string, state: string, asked: number, paid: number, refunded: number, due: number, excess?: number, made: number, note?: string, link?: string, behind?: boolean, payments: any[]}} Bill */

/** @type {Record<string, [string, string]>} */
const looks = {
  open: ["info", "clock"], partial: ["warn", "clock"], pending: ["warn", "alert"], accepted: ["warn", "clock"],
  confirmed: ["good", "check"], refused: ["bad", "cross"], refunded: ["info", "refund"], cancelled: ["info", "cross"],
};

/** @param {Bill} bill */
const stateChip = (bill) => chip(...looks[bill.state], t.bills.states[bill.state]);

/** @param {Bill} bill */
const isAwaited = (bill) => ["open", "partial", "refused"].includes(bill.state);

/** @param {number} amount */
const price = (amount) => (amount > 0 ? money(amount) : t.bills.anyAmount);

/**
 * A sync brings only the newest lines, and a bill's payment may be among the rest.
 * @param {AbortSignal} signal
 */
function lookForPayments(signal) {
  sync({ read: true }).catch(() => {}); // the failure is in state.syncError
  fetchOlder(signal);
}

const mayBeBehind = () => state.historyBehind || state.historyLacks || !["idle", "syncing"].includes(state.link);

/**
 * Follows a request as a bill, and shows its link.
 * @param {object} request
 */
export async function send(request) {
  go(`sent/${(await change("sendRequest", request)).id}`);
}

/** @type {(cursor: string, signal: AbortSignal) => object} */
export function bills(cursor, signal) {
  const place = h("div.stack");
  /** @param {Bill} bill */
  const billRow = (bill) =>
    row({ address: `sent/${bill.id}`, badge: icon("in"), title: h("bdi", {}, bill.note || t.bills.one), detail: dated(bill.made), end: [h("span.figure", {}, price(bill.due || bill.asked)), stateChip(bill)] });
  const show = ({ found, behind }) => fill(place,
    behind && found.bills.length > 0 && notice("info", t.bills.mayBePaid),
    section(t.bills.unpaid, found.bills.length > 0 ? list(found.bills.map(billRow)) : h("p.card.soft", {}, t.bills.none)),
    found.cursor && link(`bills/${found.cursor}`, ".plain", t.bills.older),
  );
  lookForPayments(signal);
  follow(async () => ({ found: await call("unpaidBills", { cursor }), behind: mayBeBehind() }), show, signal, (error) => fill(place, failure(error)));
  return { title: t.bills.title, back: "getPaid", body: [h("p", {}, t.bills.what), link("newBill", ".primary", icon("plus"), t.bills.make), place] };
}

export function newBill() {
  const fields = [amountField(t.amount, { required: true, autofocus: true }), noteField({ sale: true }, { hint: t.bills.noteHint })];
  return { title: t.bills.make, back: "bills", body: form({ fields, label: t.next, submit: async (typed) => send(await call("request", typed)) }) };
}

/** @type {(id: string, signal: AbortSignal) => object} */
export function sent(id, signal) {
  const place = h("div.stack");
  lookForPayments(signal);
  const ask = async () => {
    const bill = await call("bill", { id, page: location.origin + location.pathname });
    return { ...bill, behind: isAwaited(bill) && mayBeBehind() };
  };
  follow(ask, (bill) => fill(place, details(bill, signal)), signal, (error) => fill(place, failure(error)));
  return { title: t.bills.one, back: "bills", lists: `sent/${id}`, body: place };
}

/** @type {(bill: Bill, signal: AbortSignal) => unknown[]} */
function details(bill, signal) {
  const { id, asked, refunded, due, excess = 0 } = bill;
  const waits = isAwaited(bill);
  const paymentRow = (p) => row({ address: `payment/${p.id}`, badge: icon("in"), title: p.from ? nameOf(p.from, attestedName(p.from)) : p.id, end: [h("span.figure", {}, money(p.amount, "+")), statusChip(p.state === "accepted" ? "saved" : p.state)] });
  return [
    h("div.verdict", { role: "status" }, h("p.figure", {}, price(asked)), bill.note && h("h2", {}, h("bdi", {}, bill.note)), stateChip(bill)),
    bill.behind && notice("info", t.bills.oneMayBePaid),
    excess > 0 && notice("warn", t.problems.overpaid(money(excess))),
    bill.state === "cancelled" && notice("info", t.bills.canStillPay),
    waits && bill.link && waysToSend(bill, signal),
    facts([t.bills.made, dated(bill.made)], due > 0 && due !== asked && [t.bills.due, money(due)], refunded > 0 && [t.takings.refunded, money(refunded)]),
    bill.payments.length > 0 && list(bill.payments.slice(-50).map(paymentRow)),
    waits && form({ label: t.bills.cancel, style: ".plain", submit: () => change("cancelBill", { id }) }),
  ];
}

/** @type {(bill: Bill, signal: AbortSignal) => unknown[]} */
function waysToSend({ id, link: url }, signal) {
  const picture = code(url, t.receive.codeLabel, signal, true);
  const save = () => picture.querySelector("canvas")?.toBlob((png) => download(`${id}.png`, png.type, png));
  const share = () => navigator.share({ url }).catch(() => {}); // the member has closed the list of apps
  return [
    h("div.card.qr-card.bill", {}, picture),
    "share" in navigator && h("button.button.primary", { onclick: share }, icon("out"), t.bills.share),
    h("div.pair", {}, copyButton(url, t.bills.copy, ""), h("button.button", { onclick: save }, icon("download"), t.bills.save)),
  ];
}

/** A link opens in the phone's browser, which may not be where the wallet is installed. */
export const billElsewhere = () => ({
  title: t.bills.one,
  back: "home",
  body: [notice("info", t.bills.noWallet), copyButton(location.href, t.bills.copy, ".primary"), h("div.card.qr-card.bill", {}, code(location.href, t.receive.codeLabel, undefined, true))],
});
