// Getting paid: the request goes out as a QR code, and the receipt that comes back is checked offline.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { field, link, notice } from "../../common/widgets.js";
import { explain, moment, money } from "../format.js";
import { amountField, codeCard, form, nameOf, verdict } from "../parts.js";
import { scanner } from "../scanner.js";
import { present } from "../shell.js";
import { change } from "../state.js";
import { t } from "../language.js";
import { sync, syncSoon } from "../sync.js";

// Only these show that a receipt is no payment. After any other failure, the payer may well have been charged.
const proofsOfNoPayment = ["bad_receipt", "bad_signature", "bad_proof", "receipt_over_grant", "wrong_payee", "forked", "bad_tail", "bounced", "forged", "unknown_device"];

export const getPaid = () => ask(false);

function ask(standing) {
  const submit = async (typed) => present(showRequest, await change("request", { ...typed, standing }));
  const fields = [amountField(t.amount, { autofocus: true, hint: t.receive.amountHint }), field("note", t.pay.note, { maxlength: 60 })];
  return {
    title: t.receive.title,
    back: "home",
    body: [
      standing && notice("info", t.receive.standingHint),
      form({ fields, label: t.receive.show, submit }),
      link("scanReceipt", "", icon("scan"), t.receive.scanOnly),
      !standing && h("button.button.plain", { onclick: () => present(ask, true) }, icon("print"), t.receive.standing),
    ],
  };
}

function showRequest(request, signal) {
  return {
    title: t.receive.title,
    back: "home",
    body: [
      h(request.reference ? "div.stack" : "div.card.sheet.stack", {},
        h("div.verdict", {}, request.amount > 0 && h("p.figure", {}, money(request.amount)), h("p.soft", {}, t.receive.showThis)),
        codeCard(request.text, t.receive.codeLabel, signal, !request.reference),
      ),
      h("button.button.primary", { onclick: () => present(scanReceipt, request) }, icon("scan"), t.receive.scanNext),
      !request.reference && h("button.button", { onclick: () => print() }, icon("print"), t.receive.print),
    ],
  };
}

/** With a request, a receipt that does not answer it gets a warning. */
export function scanReceipt(request, signal) {
  async function use(text) {
    try {
      const received = await change("receive", { text, request: request || undefined });
      present(received.parts ? inParts : kept, received);
      if (received.pending) sync({ handIn: true }).catch(() => {}); // the failure is in state.syncError
      else syncSoon();
    } catch (error) {
      if (error.code === "not_a_receipt") throw error; // some other code was in view: keep looking
      present(bad, { request, code: error.code });
    }
  }
  return { title: t.receive.scanTitle, back: "home", body: scanner({ prompt: t.receive.prompt, use, signal }) };
}

function kept({ amount, from, time, pending, unasked, needsPayer }) {
  const doubt = pending ? t.receive.pending : unasked && t.receive.unasked;
  const look = doubt ? ["warn", "alert", doubt] : ["good", "check", t.receive.goodDetail];
  const detail = `${t.receive.from(nameOf(from))} · ${moment(time)}`;
  return {
    title: pending ? t.status.pending : t.receive.good,
    body: [
      h("div.card", { role: "alert" }, verdict(...look, h(pending ? "p.figure" : "p.figure.incoming", {}, `+${money(amount)}`), h("p.soft", {}, detail))),
      pending && notice("warn", `${t.receive.doubts[pending]} ${t.receive.pendingDetail}`),
      unasked && notice("warn", t.receive.unaskedDetail),
      needsPayer ? notice("warn", t.receive.needsPayer) : !pending && notice("info", t.receive.whatNext),
      link("home", ".primary", t.done),
    ],
  };
}

/** The sum of a request's parts so far, and the request for the rest. */
function inParts({ amount, pending: why, needsPayer, parts: { asked, paid, pending, due, parts, next } }) {
  const words = t.receive.parts;
  const look = due > 0 ? ["warn", "clock", words.due] : pending > 0 ? ["warn", "alert", t.receive.pending] : ["good", "check", words.full];
  return {
    title: due > 0 ? words.title : t.receive.good,
    body: [
      h("div.card", { role: "alert" }, verdict(...look, h("p.figure", {}, money(due || paid)), h("p.soft", {}, words.sum(money(amount), money(paid), money(asked), parts)))),
      paid > asked && notice("warn", words.tooMuch(money(paid - asked))),
      pending > 0 && notice("warn", [words.pending(money(pending)), t.receive.doubts[why], t.receive.pendingDetail].filter(Boolean).join(" ")),
      needsPayer && notice("warn", t.receive.needsPayer),
      due > 0 && h("button.button.primary", { onclick: () => present(showRequest, next) }, words.askRest),
      due > 0 && h("button.button", { onclick: () => present(scanReceipt, next) }, icon("scan"), words.scanNext),
      link("home", due > 0 ? ".plain" : ".primary", t.done),
    ],
  };
}

function bad({ request, code }) {
  let [title, ...look] = [t.receive.unread, "warn", "alert", t.receive.unreadDetail];
  if (code === "already_received" || code === "old_receipt") [title, ...look] = [t.receive.bad, "bad", "cross", t.receive.repeated];
  if (proofsOfNoPayment.includes(code)) [title, ...look] = [t.receive.bad, "bad", "cross", t.receive.badDetail];
  return {
    title,
    body: [
      h("div.card", {}, verdict(...look, h("p", { role: "alert" }, explain(code)))),
      h("button.button.primary", { onclick: () => present(scanReceipt, request) }, icon("scan"), t.receive.again),
      link("home", ".plain", t.cancel),
    ],
  };
}
