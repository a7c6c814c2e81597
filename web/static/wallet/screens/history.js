// Past payments, and one payment with its receipt.

import { call } from "../../common/core.js";
import { download, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, field, link, list, notice, section } from "../../common/widgets.js";
import { day, explain, moment, time } from "../format.js";
import { codeCard, form, knownName, paymentRow, paymentTitle, signedAmount, statusChip } from "../parts.js";
import { go } from "../shell.js";
import { change, state } from "../state.js";
import { t } from "../language.js";

const find = (id) => state.payments.find((p) => p.id === id);

export function history() {
  const days = [...Map.groupBy(state.payments, (p) => day(p.time))];
  const submit = async () => download(`tallyline-${state.account}.csv`, "text/csv", await call("statementCSV"));
  return {
    title: t.tabs.history,
    tab: "history",
    watch: () => [state.payments, state.names],
    body: [
      days.map(([date, payments]) => section(date, list(payments.map((p) => paymentRow(p, time))))),
      !days.length && h("p.card.soft", {}, t.history.empty),
      form({ label: [icon("download"), t.history.export], style: "", submit }),
      h("p.small.soft.centred", {}, t.history.exportHint),
    ],
  };
}

export function payment(id, signal) {
  const p = find(id);
  if (!p) return history();
  const receipt = p.receipt && call("receipt", { seq: p.receipt });
  return {
    title: p.incoming ? t.payment.received : t.payment.paid,
    back: "home",
    watch: () => find(id),
    body: [
      h("div.verdict", {},
        h(p.status === "refused" ? "p.figure.struck" : "p.figure", {}, signedAmount(p)),
        h("div.spread", {}, h("h2", {}, paymentTitle(p)), statusChip(p.status)),
      ),
      receipt && [h("p.soft.centred", {}, t.payment.showReceipt), codeCard(receipt, t.payment.receiptLabel, signal)],
      receipt && link("home", ".primary", t.done),
      statusNotice(p),
      facts(
        p.kind === "spend" && [p.incoming ? t.payment.from : t.payment.to, p.other],
        [t.payment.when, moment(p.time)],
        (p.refund || p.note) && [t.reference, p.refund ? t.payment.isRefund : p.note],
        p.kind === "spend" && [t.payment.number, id],
      ),
      p.refundable > 0 && link(`refund/${id}`, "", icon("refund"), t.payment.refund),
      p.kind === "spend" && link(`rename/${id}`, ".plain", t.payment.rename),
    ],
  };
}

function statusNotice({ status, incoming, reason }) {
  if (status === "refused") return notice("bad", reason === "bounced" && !incoming ? t.payment.bounced : explain(reason));
  if (status === "pending") return notice("warn", `${t.receive.doubts[reason]} ${t.receive.pendingDetail}`);
  if (status === "confirmed") return notice("good", t.payment.confirmed);
  return notice("info", incoming ? t.receive.whatNext : t.payment.saved);
}

export function rename(id) {
  const account = find(id)?.other;
  if (!account) return history();
  const submit = async ({ name }) => {
    await change("rename", { account, name });
    go(`payment/${id}`);
  };
  const fields = field("name", t.payment.nameFor(account), { autofocus: true, value: knownName(account), hint: t.payment.nameHint });
  return { title: t.payment.rename, back: `payment/${id}`, body: form({ fields, label: t.save, submit }) };
}
