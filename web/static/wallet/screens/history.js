// Past payments, and one payment with its receipt.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, field, link, list, notice, section } from "../../common/widgets.js";
import { dated, heading, money, time } from "../format.js";
import { t } from "../language.js";
import { claimFact, codeCard, failure, form, knownName, paymentRow, paymentTitle, purpose, signedAmount, statusChip } from "../parts.js";
import { doubtOf, explain, waitOf } from "../problems.js";
import { go, lastList, present } from "../shell.js";
import { change, onChange, state, update } from "../state.js";
import { catchUp } from "../sync.js";

const pageRows = 50;

let searched = ""; // kept while a payment is looked at
let justPaid; // this tab's last payment, with its receipt

export function history(_, signal) {
  const results = h("div.stack");
  let [limit, asked, shown] = [pageRows, 0, ""];
  async function search() {
    const number = ++asked;
    const found = await call("search", { text: searched, limit }).catch((error) => ({ error }));
    const facts = JSON.stringify([found, state.historyLacks, state.historyBehind]);
    if (number < asked || facts === shown) return;
    shown = facts;
    fill(results, found.error ? failure(found.error) : rows(found, showMore));
  }
  function showMore() {
    limit *= 2;
    return search();
  }
  function oninput({ target }) {
    [searched, limit] = [target.value, pageRows];
    search();
  }
  async function submit() {
    let file = new Blob(["\ufeff"]); // the mark tells a spreadsheet that it is UTF-8
    for (const span of await call("exportSpans")) file = new Blob([file, await call("export", { ...span, lacks: t.history.exportLacks })]); // a browser can keep a Blob on its disk
    download(`tallyline-${state.account}.csv`, "text/csv", file);
  }
  search();
  onChange(search, signal);
  catchUp();
  fetchOlder(signal);
  return {
    title: t.tabs.history,
    tab: "history",
    aside: form({ label: [icon("download"), t.history.export], style: ".plain", submit }),
    body: [field("search", t.history.search, { type: "search", value: searched, oninput }), results],
  };
}

/** Routine syncs fetch older payments too, but only a page at a time. */
async function fetchOlder(signal) {
  while (state.historyLacks && !signal.aborted && (await change("fillHistory").catch(() => false)));
}

export const whatIsMissing = () => (state.historyBehind ? notice("info", t.history.behind) : state.historyLacks && notice("info", t.history.lacks));

function rows({ payments, more }, showMore) {
  const days = [...Map.groupBy(payments, (p) => heading(p.time))];
  return [
    whatIsMissing(),
    days.map(([date, payments]) => section(date, list(payments.map((p) => paymentRow(p, time))))),
    !days.length && h("p.card.soft", { role: "status" }, searched ? t.history.noMatch : t.history.empty),
    more && h("button.button", { onclick: showMore }, t.history.more),
  ];
}

/** Makes a screen about one payment. The state has only the newest, and not what is left to refund or was made good, so it may be looked up first. */
export const aboutPayment = (screen, lookUp = false) => (id, signal) => {
  const known = () => state.payments.find((p) => p.id === id);
  if (known() && !lookUp && !(known().incoming && known().status === "refused")) return screen(known(), signal, known);
  // The address changes a moment before the signal aborts, and the member may be on the way to another screen.
  const left = () => signal.aborted || location.hash.split("/").slice(1).join("/") !== id;
  call("payment", { id }).then((p) => signal.aborted || present(screen, p), () => left() || go("history"));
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
    update({ payments: [made, ...state.payments], remaining, balance: state.balance - amount });
  }
  go(`payment/${id}`);
}

export const payment = aboutPayment(details);

function details(p, signal, watch) {
  const { id } = p;
  const receipt = p.receipt && (p.receipt === justPaid?.seq ? justPaid.receipt : call("receipt", { seq: p.receipt }));
  const refund = p.incoming && h("div", { hidden: true });
  if (refund) call("payment", { id }).then((p) => refund.replaceWith(...refunds(p).filter(Boolean)), () => {}); // the rest of the screen stands without it
  return {
    title: p.incoming ? t.payment.received : t.payment.paid,
    back: lastList,
    watch,
    body: [
      h("div.verdict", {},
        h(p.status === "refused" ? "p.figure.struck" : "p.figure", {}, signedAmount(p)),
        h("div.spread", {}, h("h2", {}, paymentTitle(p)), statusChip(p.status)),
      ),
      receipt && [h("p.soft.centred", {}, t.payment.showReceipt), codeCard(receipt, t.payment.receiptLabel, signal)],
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
      p.kind === "spend" && !p.unproven && link(`rename/${id}`, ".plain", t.payment.rename),
    ],
  };
}

const refunds = ({ id, amount, excess, refunded, refundable, noRefund }) => [
  excess > 0 && notice("warn", t.payment.excess(money(excess))),
  refunded && facts([t.takings.refunded, money(refunded)]),
  refunded > amount && notice("warn", t.payment.overRefunded(money(refunded - amount))),
  noRefund && !state.receiveOnly && h("p.soft", {}, explain(noRefund)),
  refundable && !state.receiveOnly && link(`refund/${id}`, "", icon("refund"), t.payment.refund),
];

function statusNotice({ status, incoming, reason, waits }) {
  if (reason === "made_good") return notice("info", t.payment.madeGood);
  if (status === "refused") return notice("bad", explain(reason));
  if (waits && status !== "confirmed") return notice("warn", status === "pending" && doubtOf(reason) === "maybeRepeated" && `${t.problems.maybeRepeated} `, t.problems[waitOf(waits)]);
  if (status === "pending") return notice("warn", t.problems[doubtOf(reason)]);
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
