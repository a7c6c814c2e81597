// Paying: choose whom, say how much, confirm. A payment tries for signal only if it answers a single request, or does not fit.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { choices, facts, field, link, list, notice, row, section } from "../../common/widgets.js";
import { dated, moment, money, time, typed } from "../format.js";
import { t } from "../language.js";
import { amountField, attestedName, deviceName, deviceRow, failure, form, knownName, nameOf, noteField, screenName } from "../parts.js";
import { explain, mayBeSaved } from "../problems.js";
import { scanner } from "../scanner.js";
import { present } from "../shell.js";
import { change, changeAtOnce, state } from "../state.js";
import { syncSoon } from "../sync.js";
import { noTopUps } from "./funds.js";
import { expectedName, withNameCheck } from "./namecheck.js";
import { aboutPayment, showPaid, unsure } from "./payment.js";

/** @param {string} text a request, a link or an account's number */
const read = async (text) => ({ ...(await call("readRequest", { text })), text });

export function pay(_, signal) {
  syncSoon(); // another of the account's devices may have paid a part
  const use = (text) => read(text).then((draft) => signal.aborted || offer(draft));
  const byNumber = row({ address: "payTo", badge: icon("plus"), title: t.pay.byNumber });
  return {
    title: t.pay.title,
    back: "home",
    body: [scanner({ prompt: t.pay.prompt, use, signal }), section(t.pay.recent, list([...recentPayees(), byNumber])), link("regular", ".plain", icon("sync"), t.regular.title)],
  };
}

/**
 * A bill's link leads here. The wallet first tries to hear whether another of the account's devices has paid it.
 * @type {(request: string, signal: AbortSignal) => object}
 */
export function openBill(_, signal) {
  const text = location.href;
  const place = h("div", { role: "status" }, notice("info", t.gap.asking));
  syncSoon();
  read(text)
    .then((draft) => signal.aborted || offer(draft))
    .catch((error) => fill(place, notice("bad", { bad_invoice: t.bills.cutShort, own_account: t.bills.own }[error.code] ?? explain(error.code))));
  return { title: t.bills.one, back: "home", body: place };
}

const offer = (draft) => present(draft.earlier && !draft.most ? paidAlready : draft.amount ? confirm : details, draft);

function paidAlready(draft) {
  return {
    title: t.pay.title,
    back: "pay",
    body: [
      payee(draft),
      notice("warn", t.problems.alreadyPaid),
      draft.paidBy && link(`payment/${draft.paidBy}`, ".primary", t.pay.showPayment),
      link("history", draft.paidBy ? ".plain" : ".primary", t.pay.seePayment),
    ],
  };
}

function recentPayees() {
  const paid = state.payments.filter((p) => p.kind === "spend" && !p.incoming && p.status !== "refused");
  return [...new Set(paid.map((p) => p.other))].slice(0, 5).map((account) => {
    const title = nameOf(account, attestedName(account));
    return row({ address: `payTo/${account}`, badge: icon("out"), title, detail: title !== account && account });
  });
}

export const payTo = (account) => details({ account: account || undefined });

function details(draft) {
  const { entered = {} } = draft;
  async function submit(typed) {
    const filled = await call("draft", { draft, account: draft.account, ...typed });
    if (filled.amount > draft.most) throw Object.assign(new Error(), { code: "over_request" });
    present(confirm, { ...filled, form: { ...draft, entered: typed } });
  }
  const fields = [
    draft.account ? payee(draft) : field("account", t.pay.account, { required: true, autofocus: true, inputmode: "numeric", value: entered.account }),
    !draft.name && !attestedName(draft.account) && expectedName(entered.expected),
    draft.charged > 0 && notice("warn", t.pay.charged(money(draft.charged))),
    draft.most > 0 && notice("info", (draft.reference ? t.pay.inParts : t.pay.ownCount)(money(draft.most))),
    amountField(t.amount, { required: true, autofocus: true, value: entered.amount, hint: t.pay.available(money(state.remaining)) }),
    !draft.reference && !draft.most && noteField({ till: draft.till }, { value: entered.note }),
  ];
  return { title: t.pay.title, back: "pay", body: form({ fields, label: t.next, submit }) };
}

export const refund = aboutPayment((original, signal) => {
  const { id } = original;
  if (!original.refundable) return pay(id, signal);
  const submit = async ({ amount, discount }) => present(confirm, { ...(await call("draftRefund", { id, amount })), discount: Boolean(discount) });
  const fields = [
    payee({ account: original.other }),
    amountField(t.amount, { required: true, value: typed(original.refundable), hint: t.pay.refundUpTo(money(original.refundable)) }),
    original.request && choices(t.pay.refundOfSale, "checkbox", [{ name: "discount", ...t.pay.discount }]),
  ];
  return { title: t.payment.refund, back: `payment/${id}`, body: form({ fields, label: t.next, submit }) };
});

/** Only a name that the committee attests is the title. The member's own name for the account goes below it. */
export function payee({ account, stranger = false, name = stranger ? "" : attestedName(account) }) {
  const nickname = !stranger && knownName(account);
  const detail = [name && account, name ? t.pay.attested : t.pay.unattested, nickname && `“${nickname}”`];
  return list([row({ badge: icon(name ? "shield" : "alert"), title: (name && screenName(account, name)) || account, detail: detail.filter(Boolean).join(" · ") })]);
}

function confirm(draft, signal) {
  signal.addEventListener("abort", () => call("callOff").catch(reportError)); // leaving this screen must never pay
  const fits = draft.amount <= state.remaining;
  const choice = h("div.stack", { "aria-live": "polite" }, fits ? payButton(draft) : notice("info", t.gap.fetching(money(state.remaining))));
  if (!fits) {
    change("prepare", draft)
      .then((gap) => (gap.signal && gap.free >= gap.missing && !draft.tried && !noTopUps() ? payButton(draft) : doesNotFit(draft, gap)), failure)
      .then((body) => signal.aborted || fill(choice, body));
  }
  return {
    title: t.pay.confirmTitle,
    back: "pay",
    stepBack: draft.form && (() => present(details, draft.form)),
    body: [
      h("div.verdict", {}, h("h2", {}, draft.refund ? t.pay.youRefund : t.pay.youPay), h("p.figure", {}, money(draft.amount)), h("p.soft", {}, t.unit)),
      withNameCheck(payee(draft), draft.account, draft.form?.entered.expected),
      draft.unheard && notice("warn", t.bills.unheard(dated(draft.made))),
      draft.anyway && h("div", { role: "alert" }, notice("warn", t.pay.beingPaid)),
      draft.repeats && repeatQuestion(draft),
      draft.charged > 0 && notice("warn", t.pay.charged(money(draft.charged))),
      draft.earlier > 0 && notice("info", t.pay.earlier(money(draft.earlier))),
      draft.most > draft.amount && notice("info", draft.reference ? t.pay.rest(money(draft.most - draft.amount)) : t.pay.ownCount(money(draft.most))),
      choice,
      link("home", ".plain", t.cancel),
    ],
  };
}

/**
 * The likelier answer, that the member wants the first payment's receipt, takes the place of the usual button.
 * @param {{amount: number, repeats: {id: string, time: number}}} draft
 */
const repeatQuestion = ({ amount, repeats }) => [
  h("div", { role: "alert" }, notice("warn", t.pay.justPaid(money(amount), time(repeats.time)))),
  link(`payment/${repeats.id}`, ".primary", t.pay.seeThat),
];

function payButton(draft, label = (draft.repeats ? t.pay.again : draft.anyway ? t.pay.anyway : t.pay.confirm)(money(draft.amount)), style = draft.repeats || draft.anyway ? "" : undefined) {
  const progress = h("div", { role: "status" });
  const attempt = crypto.randomUUID();
  const submit = async () => {
    // Only a draft with the request's own amount still has its text. The request may have aged, or been paid in part, since it was read.
    // The payment itself asks the committee.
    const again = draft.text && !draft.link && (await read(draft.text));
    if (!progress.isConnected) return;
    if (again && !again.amount) return offer(again);
    const waiting = draft.amount <= state.remaining ? t.gap.asking : t.gap.fetching(money(state.remaining));
    const slow = setTimeout(() => fill(progress, notice("info", waiting)), 500);
    try {
      showPaid(draft, await changeAtOnce("pay", { ...draft, attempt }));
      syncSoon();
    } catch (error) {
      if (mayBeSaved(error.code)) return present(unsure, { title: t.pay.title, words: t.problems.maybePaid }); // even if it was called off
      if (!progress.isConnected) return; // it was called off
      if (error.code === "seems_repeated") return present(confirm, { ...draft, repeats: await call("repeats", draft) });
      if (draft.request && ["ask_again", "already_paid"].includes(error.code)) return read(draft.request).then((now) => progress.isConnected && offer(now));
      if (draft.request && ["pledged", "unavailable"].includes(error.code)) return present(confirm, { ...draft, anyway: true });
      if (!["over_grant", "grant_expired"].includes(error.code)) throw error;
      present(confirm, { ...draft, tried: true }); // the rest could not be fetched
    } finally {
      clearTimeout(slow);
      fill(progress);
    }
  };
  const left = state.remaining - draft.amount;
  return [
    (draft.note || left >= 0) && facts(draft.note && [t.reference, draft.note], left >= 0 && [t.pay.left, money(left)]),
    draft.noteCut && notice("info", t.pay.noteCut),
    form({ fields: progress, label, style, submit }),
  ];
}

function whyNot(draft, { expired, signal, fits, missing, free, others, tied_up: tiedUp }) {
  if (noTopUps()) return explain(noTopUps());
  if (expired && !signal) return t.problems.expired;
  const cap = state.funds?.devices.find((d) => d.device === state.device)?.cap;
  if (cap < draft.amount) return t.problems.overCap(money(cap));
  if (free >= missing) return t.problems.needsSignal(money(fits), money(missing));
  const all = others.reduce((sum, d) => sum + d.escrow, fits + free);
  if (all < draft.amount && all + tiedUp >= draft.amount) return t.problems.restTiedUp(money(all), money(tiedUp));
  if (all < draft.amount && tiedUp > 0) return t.problems.tiedUpAndOver(money(all), money(tiedUp));
  if (all < draft.amount) return t.problems.overLimit(money(all));
  const here = money(signal ? fits + free : fits);
  return others[0].escrow >= draft.amount ? t.problems.onOtherDevice(here, deviceName(others[0])) : t.problems.onNoOneDevice(here);
}

/** Why it does not fit, where the rest is, and paying a part. */
function doesNotFit(draft, gap) {
  const free = noTopUps() ? 0 : gap.free;
  const { signal, fits, tied_up: tiedUp, others, as_of: asOf, offerMain } = gap;
  const elsewhere = [
    ...others.map((d) => deviceRow(d)),
    free > 0 && row({ badge: icon("sync"), title: t.funds.shares.free, end: h("span.figure", {}, money(free)) }),
    tiedUp > 0 && row({ address: "funds", badge: icon("clock"), title: t.funds.shares.held, end: h("span.figure", {}, money(tiedUp)) }),
  ];
  return [
    notice("warn", whyNot(draft, gap)),
    elsewhere.some(Boolean) && section(t.gap.elsewhere, list(elsewhere), h("p.small.soft", {}, t.funds.asOf(moment(asOf)))),
    // A part has no default amount: two devices that each paid what fits could overpay the bill.
    // Nor is it suggested if another device could pay it all, as that one might then do so from the old request.
    (fits > 0 || (signal && free > 0)) && h(`button.button${others[0]?.escrow >= draft.amount ? "" : ".primary"}`, { onclick: () => present(details, { ...draft, most: draft.most || draft.amount }) }, t.gap.payPart),
    !(signal && noTopUps()) && payButton(draft, t.gap.payAll, ""),
    offerMain && h("p.small.soft.centred", {}, t.gap.offerMain, " ", h("a", { href: `#device/${state.device}` }, t.main.makeThis)),
  ];
}
