// Getting paid: the request goes out as a QR code, and the receipt that comes back is checked offline.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { link, list, notice } from "../../common/widgets.js";
import { chime, readyToChime } from "../chime.js";
import { moment, money } from "../format.js";
import { t } from "../language.js";
import { codeCard, form, nameOf, paymentRow, verdict } from "../parts.js";
import { doubtOf, explain, mayBeSaved, problemOf, waitOf } from "../problems.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { changeAtOnce, follow, state } from "../state.js";
import { sync, syncSoon } from "../sync.js";
import { send } from "./bills.js";
import { unsure } from "./payment.js";

const startLength = 256 * 1024; // of a longer text, the program takes only what it needs
const askEveryMs = 2000;
const askForMs = 3 * 60 * 1000; // a request that is left on the screen is then found by the routine sync
const awaitChecksMs = 2000; // a check that takes longer may have been overtaken by another tab's
const readMs = 2000;

const scanning = new EventTarget();
let counting; // the last sale that was noticed, until it is shown
let shown = []; // the IDs of its payments, once it is
let telling; // the verdicts so far, until they are noted as told

/**
 * Notes that a verdict was told, once it could be read. Until then, or if that fails, its receipt gets it again, with a warning.
 * @param {{ticket?: string, request?: object}} verdict a sale that was noticed has no ticket
 */
function tell({ ticket, request }) {
  const drawn = new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 0)));
  const read = timeToRead();
  const noted = drawn.then(() => read).then(() => (ticket ? call("told", ticket) : call("toldCounted", request))).catch(() => {});
  telling = Promise.all([telling, noted]).then(() => {});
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
      form({ label: t.bills.send, style: ".plain", submit: () => send(request) }),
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
  let noticed = false;
  function count(arrived) {
    if (!arrived || noticed) return; // if it were counted twice, the sale would warn of itself
    noticed = true;
    const failed = () => signal.aborted || present(unsure, { title: t.till.title, words: t.problems.notNoted(money(arrived.amount)) }); // it is paid, whatever became of the write
    counting = changeAtOnce("counted", request).then(show, failed);
  }
  // It is called good only once it can no longer pass for new, whether it is scanned or noticed, in any tab.
  async function show(sale) {
    if (!sale) return void (noticed = false); // another tab has just heard of a loss
    const { payments, amount, counted, taken } = sale;
    // A receipt that this screen has just taken gets no verdict but this one. Any other may have had one already.
    const again = counted || (await Promise.all(taken.map((id) => tookAsNew(checks, id)))).includes(false);
    if (signal.aborted) return;
    const [{ other, name, time }] = payments;
    present(kept, { outcome: "good", amount, from: other, name, time, confirmed: true, request, again, bill: request.reference });
    tell({ request });
    shown = payments.map(({ id }) => id);
  }
  follow(() => call("arrived", request), count, signal);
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
      const check = changeAtOnce("receive", { text, request }, whole.slice(startLength));
      checks.push(check);
      const received = await check;
      await counting;
      if (!signal.aborted || shown.includes(received.id)) tell(received);
      if (signal.aborted) return; // the payment itself was noticed meanwhile, or the seller has left
      present(kept, { ...received, request });
      if (received.doubt) sync({ handIn: true }).catch(() => {}); // the failure is in state.syncError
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

/** Says how much too much a bill has brought. It changes in place, since a second verdict would sound like a second sale. */
function tooMuch({ bill }, signal) {
  const place = h("div.maybe-empty", { role: "status" });
  const say = (excess) => fill(place, excess > 0 && notice("warn", t.problems.overpaid(money(excess))));
  if (bill) follow(() => call("excess", { reference: bill }), say, signal);
  return place;
}

/** A verdict is given afresh if its payment is refused, or once a doubt about it or its bill has ended. */
function keepUnderReview(received, signal) {
  const { request, again } = received;
  const show = (now) => (now.outcome === "not_paid" ? present(bad, { request, code: now.reason }) : present(kept, { ...now, request, again }));
  follow(() => call("review", received), (now) => now && (tell(now), show(now)), signal);
}

/** The tone, the picture and the heading of a member.Outcome. */
function lookOf({ outcome, again, parts }) {
  const words = t.receive;
  if (outcome === "not_new") return ["bad", "cross", words.repeated];
  if (parts?.due > 0) return ["warn", "clock", words.parts.due];
  const warning = { doubted: words.pending, partial: words.pending, refund: words.refund, own_money: words.own, unasked: words.unasked, surplus: words.parts.surplus }[outcome];
  if (outcome !== "good" || again) return ["warn", "alert", warning ?? words.once];
  // A payer can name any old bill, and any amount as due. So only what the till knows that it asked is called paid in full.
  return ["good", "check", parts && !parts.claimed ? words.parts.full : words.goodDetail];
}

/** The large figure of a bill's last part is that receipt's own, since the other parts may have bought goods already. */
function figuresOf({ outcome, amount, price, from, name, time, unproven, doubt, parts }) {
  const payer = h("p.soft", {}, `${t.receive.from(unproven ? from : nameOf(from, name))} · ${moment(time)}`);
  if (outcome === "not_new") return [h("p.figure", {}, money(amount)), payer];
  if (price) return [h("p.figure.two", {}, t.receive.ofPrice(money(amount), money(price))), payer];
  if (!parts) return [h(doubt ? "p.figure" : "p.figure.incoming", {}, money(amount, "+")), payer];
  const sum = t.receive.parts.sum(money(amount), money(parts.paid), money(parts.asked), parts.parts);
  return [h("p.figure", {}, parts.due > 0 ? money(parts.due) : money(amount, "+")), h("p.soft", {}, sum)];
}

function adviceOn(received, signal) {
  const { outcome, doubt, again, refund, own, unasked, price, confirmed, parts } = received;
  if (outcome === "not_new") return notice("warn", t.problems.counted);
  const unchecked = parts?.pending > 0 && `${t.receive.parts.pending(money(parts.pending))} `;
  const mismatch = refund ? t.problems.refund : own ? t.problems.own : price ? t.problems.notThePrice(money(price)) : unasked && t.problems.unasked;
  return [
    again && notice("warn", t.problems.countOnce),
    tooMuch(received, signal),
    (doubt || unchecked) && notice("warn", unchecked, t.problems[doubtOf(received)]),
    waiting(received),
    mismatch && notice("warn", mismatch),
    outcome === "good" && !again && !parts && notice("info", confirmed ? t.payment.confirmed : t.receive.whatNext),
  ];
}

function kept(received, signal) {
  const { request, ticket, parts } = received;
  const asksRest = parts?.due > 0 && received.outcome !== "not_new";
  const [tone, picture, heading] = lookOf(received);
  if (ticket) keepUnderReview(received, signal);
  return {
    title: t.till.title,
    body: [
      outcome(tone, picture, heading, figuresOf(received)),
      adviceOn(received, signal),
      asksRest && h("button.button.primary", { onclick: () => present(showRequest, parts.next) }, t.receive.parts.askRest),
      nextCustomer(request, asksRest ? "" : ".primary"),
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
