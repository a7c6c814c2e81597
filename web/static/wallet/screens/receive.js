// Getting paid: the request goes out as a QR code, and the receipt that comes back is checked offline.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { field, link, notice } from "../../common/widgets.js";
import { explain, moment, money } from "../format.js";
import { amountField, codeCard, form, nameOf, verdict } from "../parts.js";
import { scanner } from "../scanner.js";
import { present } from "../shell.js";
import { change } from "../state.js";
import { t } from "../strings.js";
import { syncSoon } from "../sync.js";

export function getPaid() {
  const submit = async (typed) => present(showRequest, await change("request", typed));
  const fields = [amountField(t.amount, { autofocus: true, hint: t.receive.amountHint }), field("note", t.pay.note, { maxlength: 60 })];
  return {
    title: t.receive.title,
    back: "home",
    body: [form({ fields, label: t.receive.show, submit }), link("scanReceipt", "", icon("scan"), t.receive.scanOnly)],
  };
}

function showRequest(request, signal) {
  return {
    title: t.receive.title,
    back: "home",
    body: [
      h("div.verdict", {}, request.amount > 0 && h("p.figure", {}, money(request.amount)), h("p.soft", {}, t.receive.showThis)),
      codeCard(request.text, t.receive.codeLabel, signal),
      h("button.button.primary", { onclick: () => present(scanReceipt, request) }, icon("scan"), t.receive.scanNext),
    ],
  };
}

/** With a request, a receipt that does not answer it gets a warning. */
export function scanReceipt(request, signal) {
  async function use(text) {
    try {
      present(good, await change("receive", { text, request: request || undefined }));
      syncSoon();
    } catch (error) {
      if (error.code === "not_a_receipt") throw error; // some other code was in view: keep looking
      present(bad, { request, code: error.code });
    }
  }
  return { title: t.receive.scanTitle, back: "home", body: scanner({ prompt: t.receive.prompt, use, signal }) };
}

function good({ amount, from, time, unasked, needsPayer }) {
  const look = unasked ? ["warn", "alert", t.receive.unasked] : ["good", "check", t.receive.goodDetail];
  const detail = `${t.receive.from(nameOf(from))} · ${moment(time)}`;
  return {
    title: t.receive.good,
    body: [
      h("div.card", { role: "alert" }, verdict(...look, h("p.figure.incoming", {}, `+${money(amount)}`), h("p.soft", {}, detail))),
      unasked && notice("warn", t.receive.unaskedDetail),
      needsPayer ? notice("warn", t.receive.needsPayer) : notice("info", t.receive.whatNext),
      link("home", ".primary", t.done),
    ],
  };
}

function bad({ request, code }) {
  return {
    title: t.receive.bad,
    body: [
      h("div.card", {}, verdict("bad", "cross", t.receive.badDetail, h("p", { role: "alert" }, explain(code)))),
      h("button.button.primary", { onclick: () => present(scanReceipt, request) }, icon("scan"), t.receive.again),
      link("home", ".plain", t.cancel),
    ],
  };
}
