// One payment, with its receipt and what can be done about it.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, field, link, notice } from "../../common/widgets.js";
import { dated, money } from "../format.js";
import { t } from "../language.js";
import { claimFact, codeCard, form, knownName, paymentTitle, purpose, signedAmount, statusChip } from "../parts.js";
import { doubtOf, explain, waitOf } from "../problems.js";
import { go, lastList, present, redrawIfChanged } from "../shell.js";
import { anticipate, change, follow, state } from "../state.js";
import { listed } from "./history.js";

let justPaid; // this tab's last payment, with its receipt

/**
 * Makes a screen about one payment, which is looked up first.
 * @param {(payment: any, signal: AbortSignal) => object} screen
 */
export const aboutPayment = (screen) => (id, signal) => {
  // The address changes a moment before the signal aborts, and the member may be on the way to another screen.
  const left = () => signal.aborted || location.hash.split("/").slice(1).join("/") !== id;
  const orListed = (error) => listed().find((p) => p.id === id) ?? Promise.reject(error);
  call("payment", { id }).catch(orListed).then((p) => signal.aborted || present(screen, p), () => left() || go("history"));
  return { title: t.tabs.history };
};

/** For a payment or receipt that may have been saved. Only a fresh start can tell, so this offers no way to try again, and a reload leads to the history. */
export function unsure({ title, words }) {
  window.history.replaceState(null, "", "#history");
  return { title, body: [notice("bad", words), h("button.button.primary", { onclick: () => location.reload() }, t.payment.reopen)] };
}

/** Shows a payment that was just saved. It reads nothing, since the storage may have failed since. */
export function showPaid({ account, amount, name, note, refund, stranger }, paid) {
  const { id, seq, owed, remaining } = (justPaid = paid);
  if (!state.payments.some((p) => p.id === id && !p.incoming)) {
    const made = { id, kind: "spend", incoming: false, other: account, name, unproven: stranger, amount, time: Date.now(), note, refund: Boolean(refund), status: "saved", owed, receipt: seq };
    anticipate({ payments: [made, ...state.payments], remaining, balance: state.balance - amount });
  }
  go(`payment/${id}`);
}

let latest; // the program's last word on the payment whose screen is open
addEventListener("hashchange", () => (latest = undefined));

/** It starts from the row that a list had. That is all there is of a payment which only the nodes keep. */
export function payment(id, signal) {
  const known = [latest, ...state.payments, ...listed()].find((p) => p?.id === id);
  return known ? details(known, signal) : aboutPayment(details)(id, signal);
}

function details(first, signal) {
  const { id } = first;
  const p = (latest = latest?.id === id ? latest : first);
  const hasReceipt = p.receipt || (id === justPaid?.id && p.status !== "refused");
  const receipt = hasReceipt && (id === justPaid?.id ? justPaid.receipt : call("receipt", { seq: p.receipt }));
  // Once the payment is confirmed, the short receipt is all that there is.
  const whole = id === justPaid?.id && justPaid.short ? () => call("receipt", { seq: justPaid.seq }).catch(() => receipt) : undefined;
  const refund = h("div.stack", { hidden: true });
  function show(now) {
    latest = now;
    refund.hidden = !fill(refund, now.incoming && refunds(now)).firstChild;
    redrawIfChanged();
  }
  follow(() => call("payment", { id }), show, signal);
  // Drawing it again restarts the receipt's code, which somebody may be scanning.
  const watch = () => [latest.status, latest.reason, latest.waits, latest.owed || 0, latest.claim, paymentTitle(latest), id === justPaid?.id || latest.receipt];
  return {
    title: p.status === "refused" && p.reason !== "made_good" ? t.payment.failed : p.incoming ? t.payment.received : t.payment.paid,
    back: lastList,
    watch,
    body: [
      h("div.verdict", {},
        h(p.status === "refused" ? "p.figure.struck" : "p.figure", {}, signedAmount(p)),
        h("div.spread", {}, h("h2", {}, paymentTitle(p)), statusChip(p.status)),
      ),
      receipt && [h("p.soft.centred", {}, t.payment.showReceipt), codeCard(receipt, t.payment.receiptLabel, signal, false, whole)],
      receipt && h("div.pair", {}, link("home", ".primary", t.done), link("pay", "", t.payment.another)),
      statusNotice(p),
      p.owed > 0 && notice("warn", p.receipt && p.status === "saved" ? t.pay.rest(money(p.owed)) : t.payment.owed(money(p.owed))),
      facts(
        p.kind === "spend" && [p.incoming ? t.payment.from : t.payment.to, p.other],
        [t.payment.when, dated(p.time)],
        purpose(p) && [t.reference, purpose(p)],
        p.kind === "spend" && [t.payment.number, id.replace(/b+$/, "")], // the sides of a fork have one number
        claimFact(p),
      ),
      p.request && p.note && h("p.small.soft", {}, t.till.noteStays),
      refund,
      p.kind === "spend" && p.status === "confirmed" && link(`prove/${id.replace(/b+$/, "")}`, "", icon("shield"), t.proof.share),
      p.kind === "spend" && !p.unproven && link(`rename/${id}`, ".plain", t.payment.rename),
    ],
  };
}

const refunds = ({ id, other, amount, excess, refunded, refundable, noRefund }) => [
  excess > 0 && notice("warn", t.payment.excess(money(excess))),
  refunded && facts([t.takings.refunded, money(refunded)]),
  refunded > amount && notice("warn", t.payment.overRefunded(money(refunded - amount))),
  noRefund && !state.receiveOnly && h("p.soft", {}, explain(noRefund)),
  noRefund === "not_its_refund" && !state.receiveOnly && link(`payTo/${other}`, "", icon("refund"), t.payment.payBack),
  refundable && !state.receiveOnly && link(`refund/${id}`, "", icon("refund"), t.payment.refund),
];

function statusNotice(p) {
  const { status, incoming, reason, waits } = p;
  if (reason === "made_good") return notice("info", t.payment.madeGood);
  if (status === "refused") return notice("bad", explain(reason));
  if (waits && status !== "confirmed") return notice("warn", status === "pending" && doubtOf(p) === "maybeRepeated" && `${t.problems.maybeRepeated} `, t.problems[waitOf(waits)]);
  if (status === "pending") return notice("warn", t.problems[doubtOf(p)]);
  if (status === "confirmed") return notice("good", t.payment.confirmed);
  return notice("info", incoming ? t.receive.whatNext : t.payment.saved);
}

export const rename = aboutPayment(({ id, other: account }) => {
  const submit = async ({ name }) => {
    await change("rename", { account, name });
    go(`payment/${id}`);
  };
  const fields = field("name", t.payment.nameFor(account), { autofocus: true, value: knownName(account), hint: t.payment.nameHint });
  return { title: t.payment.rename, back: `payment/${id}`, body: form({ fields, label: t.save, submit }) };
});
