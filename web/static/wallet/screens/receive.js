// Getting paid: the request goes out as a QR code, and the receipt that comes back is checked offline.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { link, list, notice } from "../../common/widgets.js";
import { chime, readyToChime } from "../chime.js";
import { moment, money } from "../format.js";
import { t } from "../language.js";
import { codeCard, nameOf, paymentRow, verdict } from "../parts.js";
import { doubtOf, explain, mayBeSaved, problemOf, waitOf } from "../problems.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, onChange, state } from "../state.js";
import { sync, syncSoon } from "../sync.js";
import { unsure } from "./history.js";

const startLength = 256 * 1024; // of a longer text, the program takes only what it needs
const askEveryMs = 2000;
const askForMs = 3 * 60 * 1000; // a request that is left on the screen is then found by the routine sync
const awaitChecksMs = 2000; // a check that takes longer may have been overtaken by another tab's
const readMs = 2000;

const scanning = new EventTarget();
let counting; // the last sale that was noticed, until it is shown
let shown = []; // the numbers of its payments, once it is
let telling; // the last verdict, until it is noted as told

/** Notes that a verdict was told, once it could be read. Until then, or if that fails, its receipt gets it again, with a warning. */
function tell({ ticket }) {
  const drawn = new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
  const read = timeToRead();
  telling = drawn.then(() => read).then(() => call("told", ticket)).catch(() => {});
}

/** Resolves once the screen has been in view for long enough at a stretch, or the seller has gone on from it. */
function timeToRead() {
  const over = new AbortController();
  const { signal } = over;
  let timer;
  function start() {
    clearTimeout(timer);
    if (!document.hidden) timer = setTimeout(() => over.abort(), readMs);
  }
  start();
  document.addEventListener("visibilitychange", start, { signal });
  addEventListener("hashchange", () => over.abort(), { signal });
  scanning.addEventListener("begun", () => over.abort(), { signal });
  return new Promise((resolve) => signal.addEventListener("abort", resolve));
}

const after = (ms, value) => new Promise((resolve) => setTimeout(resolve, ms, value));

const number = (p) => p.id.replace(/b+$/, ""); // the b comes and goes, if another receipt has the same number

/** The camera is on while the request shows, so that the stallholder has only to turn the phone. */
export function showRequest(request, signal) {
  const checks = []; // what the program answers to each code that this screen is given
  noticePayment(request, checks, signal);
  return {
    title: request.amount > 0 ? t.receive.asking(money(request.amount)) : t.till.title,
    back: "getPaid",
    body: h("div.stack.tight.sale", {},
      request.beyondTerms && !["idle", "syncing"].includes(state.link) && notice("warn", t.terms.noSignal),
      h("h2", {}, t.receive.showThis),
      codeCard(request.text, t.receive.codeLabel, signal),
      h("h2", {}, t.receive.thenScan),
      receiptScanner(request, signal, checks),
    ),
  };
}

/** Whether one of these checks took a payment's receipt as new. A receipt that may be forged can have any number. */
function tookAsNew(checks, id) {
  const took = async (check) => {
    const received = await check;
    if (received.id !== id || received.again || received.unproven) throw received;
    return true;
  };
  return Promise.race([Promise.any(checks.map(took)).catch(() => false), after(awaitChecksMs, false)]);
}

/** When both phones have signal, the payment reaches the account by itself and needs no receipt. */
async function noticePayment(request, checks, signal) {
  const answers = () => state.payments.filter((p) => p.incoming && p.other !== state.account && p.request === request.reference);
  const sum = (payments) => payments.reduce((total, p) => total + p.amount, 0);
  const earlier = answers().map(number);
  let noticed = false;
  function look(paid = 0) {
    if (noticed || signal.aborted) return; // if it were counted twice, the sale would warn of itself
    const parts = answers().filter((p) => p.status === "confirmed" && !earlier.includes(number(p)));
    const amount = sum(parts);
    if (!parts.length || amount < request.amount) return;
    // The rest does not end a sale whose earlier parts are in doubt.
    if (Math.max(paid, sum(answers().filter((p) => ["saved", "confirmed"].includes(p.status)))) < request.whole) {
      // They may only be too old for the list. If the program cannot say, the receipt still can.
      call("paidTowards", request).then((total) => total >= request.whole && look(total), () => {});
      return;
    }
    noticed = true;
    // It is called good only once it can no longer pass for new, whether it is scanned or noticed, in any tab.
    const show = async ({ counted, taken }) => {
      // A receipt that this screen has just taken gets no verdict but this one. Any other may have had one already.
      const again = counted || (await Promise.all(taken.map((id) => tookAsNew(checks, id)))).includes(false);
      if (signal.aborted) return;
      const over = request.amount > 0 ? amount - request.amount : 0;
      // An old part of a bill can come back into the list, and must not pass for a further payment.
      const further = request.amount > 0 && !request.whole && { answers, known: [...earlier, ...parts.map(number)] };
      present(kept, { ...parts[0], amount, from: parts[0].other, confirmed: true, request, again, over, further });
      shown = parts.map(number);
    };
    const failed = () => signal.aborted || present(unsure, { title: t.till.title, words: t.problems.notNoted(money(amount)) }); // it is paid, whatever became of the write
    counting = call("counted", { payments: parts }).then(show, failed);
  }
  onChange(() => look(), signal);
  for (const end = Date.now() + askForMs; Date.now() < end; ) {
    await after(askEveryMs);
    if (signal.aborted) return;
    if (state.link === "idle" && (await call("hasNews").catch(() => false))) sync({ read: true });
  }
}

export function scanReceipt(_, signal) {
  readyToChime();
  return { title: t.till.scanOnly, back: "getPaid", body: receiptScanner(undefined, signal) };
}

/** With a request, a receipt that does not answer it gets a warning. */
function receiptScanner(request, signal, checks = []) {
  async function use(whole) {
    const text = whole.slice(0, startLength);
    try {
      if (!signal.aborted) scanning.dispatchEvent(new Event("begun")); // a late frame from the camera is not the seller going on
      await telling;
      const check = change("receive", { text, request }, whole.slice(startLength));
      checks.push(check);
      const received = await check;
      await counting;
      if (!signal.aborted || shown.includes(received.id)) tell(received);
      if (signal.aborted) return; // the payment itself was noticed meanwhile, or the seller has left
      present(received.parts ? inParts : kept, { ...received, request });
      if (received.pending) sync({ handIn: true }).catch(() => {}); // the failure is in state.syncError
      else syncSoon();
    } catch (error) {
      if (error.code === "not_a_receipt") throw error; // some other code was in view: keep looking
      if (mayBeSaved(error.code)) return signal.aborted || present(unsure, { title: t.till.title, words: t.problems.maybeKept });
      const earlier = error.code === "already_received" && (await call("paymentOf", { text }).catch(() => {}));
      if (!signal.aborted) present(bad, { request, code: error.code, earlier });
    }
  }
  return scanner({ prompt: t.receive.prompt, use, signal });
}

/** Says how a sale came out: on the screen, aloud, and in the hand. */
function outcome(tone, ...rest) {
  chime(tone);
  return h("div.card", { role: "alert" }, verdict(tone, ...rest));
}

/** A stall with a printed code goes straight back to the camera. */
const nextCustomer = (request, style = ".primary") =>
  h(`button.button${style}`, { onclick: () => go(request ? "getPaid" : "scanReceipt") }, t.receive.nextCustomer);

const waiting = ({ waits, confirmed }) => waits && !confirmed && notice("warn", t.problems[waitOf(waits)]);

/** Says how much too much a sale has brought. It adds further payments in place, since a second verdict would sound like a second sale. */
function tooMuch({ over, further }, signal) {
  if (!further) return over > 0 && notice("warn", t.problems.overpaid(money(over)));
  const place = h("div", { role: "status" });
  const later = new Map();
  let said = 0;
  function say() {
    for (const p of further.answers()) if (p.status === "confirmed" && !further.known.includes(number(p))) later.set(number(p), p.amount);
    const total = [...later.values()].reduce((sum, amount) => sum + amount, over);
    if (total !== said) place.replaceChildren(notice("warn", t.problems.overpaid(money(total))));
    said = total;
  }
  say();
  onChange(say, signal);
  return place;
}

function kept(received, signal) {
  const { amount, from, name, time, pending, unproven, unasked, refund, own, needsPayer, confirmed, request, again } = received;
  const doubt = (pending || needsPayer) && doubtOf(pending);
  // Being confirmed does not show that a receipt is new, unless it answers the request that was just made.
  const settles = doubt === "yourTerms" || (doubt === "cannotCheck" && request && !unasked);
  // A part comes here only if its bill could not be added up, and being confirmed does not make it the whole.
  const onlyPart = settles && request?.amount > 0 && !unasked && amount !== (request.whole ?? request.amount);
  if (settles && !onlyPart) whenConfirmed(received, () => present(kept, { ...received, pending: "", needsPayer: false, confirmed: true }), signal);
  const warning = doubt ? t.receive.pending : refund ? t.receive.refund : own ? t.receive.own : unasked ? t.receive.unasked : again && t.receive.once;
  const look = warning ? ["warn", "alert", warning] : ["good", "check", t.receive.goodDetail];
  const detail = `${t.receive.from(unproven ? from : nameOf(from, name))} · ${moment(time)}`;
  return {
    title: t.till.title,
    body: [
      outcome(...look, h(doubt ? "p.figure" : "p.figure.incoming", {}, money(amount, "+")), h("p.soft", {}, detail)),
      again && notice("warn", t.problems.countOnce),
      tooMuch(received, signal),
      doubt && notice("warn", t.problems[doubt]),
      onlyPart && notice("warn", t.problems.notAddedUp),
      waiting(received),
      refund ? notice("warn", t.problems.refund) : own ? notice("warn", t.problems.own) : unasked && notice("warn", t.problems.unasked),
      !warning && notice("info", confirmed ? t.payment.confirmed : t.receive.whatNext),
      nextCustomer(request),
      link("home", ".plain", t.done),
    ],
  };
}

/** A forged receipt can borrow a real payment's number, so the rest must match too. */
function whenConfirmed({ id, amount, time, request }, act, signal) {
  const isIt = (p) => p.id === id && p.amount === amount && p.payersDate === time && (!request || p.request === request.reference);
  onChange(() => state.payments.some((p) => isIt(p) && p.status === "confirmed") && act(), signal);
}

/** The sum of a request's parts so far, and the request for the rest. */
function inParts(received, signal) {
  const { request, amount, pending: why, needsPayer, again, parts: { asked, paid, pending, due, parts, next, surplus, claimed } } = received;
  const words = t.receive.parts;
  const doubtful = pending > 0 || why || needsPayer;
  if (doubtful && request && ["yourTerms", "cannotCheck"].includes(doubtOf(why))) {
    const settled = { ...received, pending: "", needsPayer: false, waits: "", parts: { ...received.parts, paid: paid + pending, pending: 0 } };
    const confirmed = () => state.payments.filter((p) => p.incoming && p.request === request.reference && p.status === "confirmed");
    whenConfirmed(received, () => confirmed().reduce((sum, p) => sum + p.amount, 0) >= paid + pending && present(inParts, settled), signal);
  }
  // A payer can name any old bill, and any amount as due. So only what the till knows that it asked is
  // called paid in full, and the large figure is this receipt's: the other parts may have bought goods already.
  const warning = doubtful ? t.receive.pending : surplus ? words.surplus : again && t.receive.once;
  const look = due > 0 ? ["warn", "clock", words.due] : warning ? ["warn", "alert", warning] : ["good", "check", claimed ? t.receive.goodDetail : words.full];
  return {
    title: t.till.title,
    body: [
      outcome(...look, h("p.figure", {}, due > 0 ? money(due) : money(amount, "+")), h("p.soft", {}, words.sum(money(amount), money(paid), money(asked), parts))),
      again && notice("warn", t.problems.countOnce),
      paid > asked && notice("warn", t.problems.overpaid(money(paid - asked))),
      doubtful && notice("warn", pending > 0 && `${words.pending(money(pending))} `, t.problems[doubtOf(why)]),
      waiting(received),
      due > 0 && h("button.button.primary", { onclick: () => present(showRequest, { ...next, whole: asked }) }, words.askRest),
      nextCustomer(request, due > 0 ? "" : ".primary"),
      link("home", ".plain", t.done),
    ],
  };
}

function bad({ request, code, earlier }) {
  const problem = problemOf(code);
  // Only these show that a receipt is no payment. After any other failure, the payer may well have been charged.
  const refusal = { repeated: t.receive.repeated, cheat: t.receive.badDetail, wrongPayee: t.receive.badDetail, bounced: t.receive.badDetail }[problem];
  const look = refusal ? ["bad", "cross", refusal] : ["warn", "alert", t.receive.unreadDetail];
  return {
    title: t.till.title,
    body: [
      outcome(...look, h("p", {}, explain(code))),
      earlier && waiting(earlier),
      earlier && list([paymentRow(earlier, moment)]),
      h("button.button.primary", { onclick: () => present(request ? showRequest : scanReceipt, request) }, icon("scan"), t.receive.again),
      nextCustomer(request, ""),
      link("home", ".plain", t.done),
    ],
  };
}
