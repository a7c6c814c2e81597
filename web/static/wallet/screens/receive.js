// Getting paid: the request goes out as a QR code, and the receipt that comes back is checked offline.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { link, notice } from "../../common/widgets.js";
import { chime, readyToChime } from "../chime.js";
import { explain, moment, money } from "../format.js";
import { t } from "../language.js";
import { codeCard, nameOf, verdict } from "../parts.js";
import { scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, onChange, state } from "../state.js";
import { sync, syncSoon } from "../sync.js";

const askEveryMs = 2000;
const askForMs = 3 * 60 * 1000; // a request that is left on the screen is then found by the routine sync

// Only these show that a receipt is no payment. After any other failure, the payer may well have been charged.
const proofsOfNoPayment = ["bad_receipt", "bad_signature", "bad_proof", "receipt_over_grant", "wrong_payee", "payer_barred", "forked", "bad_tail", "bounced", "forged", "unknown_device"];

/** The camera is on while the request shows, so that the stallholder has only to turn the phone. */
export function showRequest(request, signal) {
  noticePayment(request, signal);
  return {
    title: request.amount > 0 ? t.receive.asking(money(request.amount)) : t.till.title,
    back: "getPaid",
    body: h("div.stack.tight.sale", {},
      h("h2", {}, t.receive.showThis),
      codeCard(request.text, t.receive.codeLabel, signal),
      h("h2", {}, t.receive.thenScan),
      receiptScanner(request, signal),
    ),
  };
}

/** When both phones have signal, the payment reaches the account by itself and needs no receipt. */
async function noticePayment(request, signal) {
  const answers = () => state.payments.filter((p) => p.incoming && p.request === request.reference);
  const earlier = answers().map((p) => p.id);
  onChange(() => {
    const p = answers().find((p) => p.status === "confirmed" && !earlier.includes(p.id) && p.amount >= request.amount);
    if (p) present(kept, { ...p, from: p.other, confirmed: true, request });
  }, signal);
  for (const end = Date.now() + askForMs; Date.now() < end; ) {
    await new Promise((resolve) => setTimeout(resolve, askEveryMs));
    if (signal.aborted) return;
    if (state.link === "idle" && (await call("hasNews").catch(() => false))) sync({ read: true });
  }
}

export function scanReceipt(_, signal) {
  readyToChime();
  return { title: t.till.scanOnly, back: "getPaid", body: receiptScanner(undefined, signal) };
}

/** With a request, a receipt that does not answer it gets a warning. */
function receiptScanner(request, signal) {
  async function use(text) {
    try {
      const received = await change("receive", { text, request });
      if (signal.aborted) return; // the payment itself was noticed meanwhile
      present(received.parts ? inParts : kept, { ...received, request });
      if (received.pending) sync({ handIn: true }).catch(() => {}); // the failure is in state.syncError
      else syncSoon();
    } catch (error) {
      if (error.code === "not_a_receipt") throw error; // some other code was in view: keep looking
      if (!signal.aborted) present(bad, { request, code: error.code });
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

function kept(received, signal) {
  const { id, amount, from, name, time, pending, unasked, needsPayer, confirmed, request } = received;
  const isConfirmed = () => state.payments.some((p) => p.id === id && p.status === "confirmed");
  if (pending === "outside_terms") onChange(() => isConfirmed() && present(kept, { ...received, pending: undefined, confirmed: true }), signal);
  const doubt = pending ? t.receive.pending : unasked && t.receive.unasked;
  const look = doubt ? ["warn", "alert", doubt] : ["good", "check", t.receive.goodDetail];
  const detail = `${t.receive.from(nameOf(from, name))} · ${moment(time)}`;
  return {
    title: t.till.title,
    body: [
      outcome(...look, h(pending ? "p.figure" : "p.figure.incoming", {}, money(amount, "+")), h("p.soft", {}, detail)),
      pending && notice("warn", `${t.receive.doubts[pending]} ${t.receive.pendingDetail}`),
      unasked && notice("warn", t.receive.unaskedDetail),
      needsPayer ? notice("warn", t.receive.needsPayer) : !pending && notice("info", confirmed ? t.payment.confirmed : t.receive.whatNext),
      nextCustomer(request),
      link("home", ".plain", t.done),
    ],
  };
}

/** The sum of a request's parts so far, and the request for the rest. */
function inParts({ request, amount, pending: why, needsPayer, parts: { asked, paid, pending, due, parts, next } }) {
  const words = t.receive.parts;
  const look = due > 0 ? ["warn", "clock", words.due] : pending > 0 ? ["warn", "alert", t.receive.pending] : ["good", "check", words.full];
  return {
    title: t.till.title,
    body: [
      outcome(...look, h("p.figure", {}, money(due || paid + pending)), h("p.soft", {}, words.sum(money(amount), money(paid), money(asked), parts))),
      paid > asked && notice("warn", words.tooMuch(money(paid - asked))),
      pending > 0 && notice("warn", [words.pending(money(pending)), t.receive.doubts[why], t.receive.pendingDetail].filter(Boolean).join(" ")),
      needsPayer && notice("warn", t.receive.needsPayer),
      due > 0 && h("button.button.primary", { onclick: () => present(showRequest, next) }, words.askRest),
      nextCustomer(request, due > 0 ? "" : ".primary"),
      link("home", ".plain", t.done),
    ],
  };
}

function bad({ request, code }) {
  let look = ["warn", "alert", t.receive.unreadDetail];
  if (code === "already_received") look = ["bad", "cross", t.receive.repeated];
  if (proofsOfNoPayment.includes(code)) look = ["bad", "cross", t.receive.badDetail];
  return {
    title: t.till.title,
    body: [
      outcome(...look, h("p", {}, explain(code))),
      h("button.button.primary", { onclick: () => present(request ? showRequest : scanReceipt, request) }, icon("scan"), t.receive.again),
      nextCustomer(request, ""),
      link("home", ".plain", t.done),
    ],
  };
}
