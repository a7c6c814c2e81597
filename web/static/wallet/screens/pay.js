// Paying: choose whom, say how much, confirm. Only a payment that does not fit tries for signal.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { facts, field, link, list, notice, row, section } from "../../common/widgets.js";
import { icon } from "../../common/icons.js";
import { explain, moment, money, typed } from "../format.js";
import { amountField, deviceRow, form, knownName, nameOf } from "../parts.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, state } from "../state.js";
import { t } from "../language.js";
import { syncSoon } from "../sync.js";
import { aboutPayment } from "./history.js";

export function pay(_, signal) {
  const use = async (text) => {
    const draft = await call("readRequest", { text });
    present(draft.paidBy ? paidAlready : draft.amount ? confirm : details, draft);
  };
  const byNumber = row({ address: "payTo", badge: icon("plus"), title: t.pay.byNumber });
  return {
    title: t.pay.title,
    back: "home",
    body: [scanner({ prompt: t.pay.prompt, use, signal }), section(t.pay.recent, list([...recentPayees(), byNumber]))],
  };
}

function paidAlready(draft) {
  return {
    title: t.pay.title,
    back: "pay",
    body: [payee(draft), notice("warn", explain("already_paid")), link(`payment/${draft.paidBy}`, ".primary", t.pay.seePayment)],
  };
}

function recentPayees() {
  const paid = state.payments.filter((p) => p.kind === "spend" && !p.incoming && p.status !== "refused");
  return [...new Set(paid.map((p) => p.other))].slice(0, 5).map((account) => {
    const name = knownName(account);
    return row({ address: `payTo/${account}`, badge: name ? [...name][0] : icon("out"), title: nameOf(account), detail: name && account });
  });
}

export const payTo = (account) => details({ account: account || undefined });

function details(draft) {
  const submit = async (typed) => present(confirm, await call("draft", { draft, account: draft.account, ...typed }));
  const fields = [
    draft.account ? payee(draft) : field("account", t.pay.account, { required: true, autofocus: true, inputmode: "numeric" }),
    amountField(t.amount, { required: true, autofocus: true, hint: t.pay.available(money(state.remaining)) }),
    !draft.reference && field("note", t.pay.note, { maxlength: 32 }),
  ];
  return { title: t.pay.title, back: "pay", body: form({ fields, label: t.next, submit }) };
}

export const refund = aboutPayment((original, signal) => {
  const { id } = original;
  if (!original.refundable) return pay(id, signal);
  const submit = async ({ amount }) => present(confirm, await call("draftRefund", { id, amount }));
  const fields = [
    payee({ account: original.other }),
    amountField(t.amount, { required: true, value: typed(original.refundable), hint: t.pay.refundUpTo(money(original.refundable)) }),
  ];
  return { title: t.payment.refund, back: `payment/${id}`, body: form({ fields, label: t.next, submit }) };
});

function payee({ account, name }) {
  const shown = knownName(account) ?? name;
  return list([row({ badge: shown ? [...shown][0] : icon("out"), title: shown || account, detail: shown && account })]);
}

function confirm(draft, signal) {
  const firstTime = !knownName(draft.account) && !state.payments.some((p) => p.other === draft.account && !p.incoming);
  const fits = draft.amount <= state.remaining;
  const choice = h("div.stack", { "aria-live": "polite" }, fits ? payButton(draft) : notice("info", t.gap.fetching(money(state.remaining))));
  if (!fits) {
    change("prepare", draft)
      .then((gap) => (gap ? doesNotFit(draft, gap) : payButton(draft)), (error) => notice("bad", explain(error.code)))
      .then((body) => signal.aborted || fill(choice, body));
  }
  return {
    title: t.pay.confirmTitle,
    back: "pay",
    body: [
      h("div.verdict", {}, h("h2", {}, draft.refund ? t.pay.youRefund : t.pay.youPay), h("p.figure", {}, money(draft.amount)), h("p.soft", {}, t.unit)),
      payee(draft),
      draft.earlier > 0 && notice("info", t.pay.earlier(money(draft.earlier))),
      draft.rest > 0 && notice("info", t.pay.rest(money(draft.rest))),
      draft.name && firstTime && notice("info", t.pay.firstTime),
      choice,
      link("home", ".plain", t.cancel),
    ],
  };
}

function payButton(draft) {
  const submit = async () => {
    try {
      go(`payment/${await change("pay", draft)}`);
      syncSoon();
    } catch (error) {
      if (!["over_grant", "grant_expired"].includes(error.code)) throw error;
      present(confirm, draft); // it no longer fits
    }
  };
  const left = state.remaining - draft.amount;
  return [
    (draft.note || left >= 0) && facts(draft.note && [t.reference, draft.note], left >= 0 && [t.pay.left, money(left)]),
    form({ label: t.pay.confirm(money(draft.amount)), submit }),
  ];
}

/** What does fit, where the rest is, and paying a part. */
function doesNotFit(draft, { why, signal, fits, missing, free, others, as_of: asOf, offerMain }) {
  const elsewhere = [
    ...others.map((d) => deviceRow(d, d.escrow >= draft.amount ? t.gap.paysAll : fits > 0 && d.escrow >= missing && t.gap.paysRest)),
    !signal && free > 0 && row({ badge: icon("sync"), title: t.funds.shares.free, detail: t.gap.needsSignal, end: h("span.figure", {}, money(free)) }),
  ];
  const short = why === "grant_expired" ? explain(why) : t.gap.short(money(fits), money(missing));
  return [
    notice("warn", h("strong", {}, signal ? t.gap.withSignal : t.gap.noSignal), " ", short),
    elsewhere.some(Boolean) && section(t.gap.elsewhere, list(elsewhere), h("p.small.soft", {}, t.funds.asOf(moment(asOf)))),
    fits > 0 && h("button.button.primary", { onclick: () => present(part, { draft, fits }) }, t.gap.payPart),
    h("button.button", { onclick: () => present(confirm, draft) }, t.tryAgain),
    offerMain && h("p.small.soft.centred", {}, t.gap.offerMain, " ", h("a", { href: `#device/${state.device}` }, t.main.makeThis)),
  ];
}

function part({ draft, fits }) {
  async function submit({ amount }) {
    const typed = await call("draft", { draft, account: draft.account, amount });
    if (typed.amount > draft.amount) throw Object.assign(new Error(), { code: "over_request" });
    present(confirm, { ...typed, rest: (draft.rest ?? 0) + draft.amount - typed.amount });
  }
  const hint = t.gap.partHint(money(fits), money(draft.amount));
  const fields = [payee(draft), amountField(t.gap.partLabel, { required: true, value: (fits / 100).toFixed(2), hint })];
  return { title: t.gap.payPart, back: "pay", body: form({ fields, label: t.next, submit }) };
}
