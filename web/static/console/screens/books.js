// All that a member's bookkeeper sees: one account's balance and history, and its statement for any dates.

import { call } from "../../common/core.js";
import { download, h } from "../../common/dom.js";
import { choices, field, form, section } from "../../common/widgets.js";
import { explain, money } from "../format.js";
import { statement, tiles } from "../parts.js";
import { session } from "../shell.js";
import { t } from "../strings.js";
import { proofButton } from "./payment.js";

/** @param {string} account */
export function statementForm(account) {
  /** @param {{from: string, to: string, format: "csv" | "ofx"}} wish */
  async function submit({ from, to, format }) {
    const text = await call("statement", { account, from, to, format });
    download(`${["statement", account, from, to].filter(Boolean).join("-")}.${format}`, format === "csv" ? "text/csv" : "application/x-ofx", text);
  }
  const fields = [
    field("from", t.books.from, { type: "date" }),
    field("to", t.books.to, { type: "date", hint: t.books.dates }),
    choices(t.books.format, "radio", ["csv", "ofx"].map((value) => ({ name: "format", value, label: t.books[value], checked: value === "csv" }))),
  ];
  return h("div.card", {}, form({ fields, label: t.books.save, style: "", explain, submit }));
}

export const books = () => ({
  title: `${t.account} ${session.books}`, tab: "books",
  body: call("member", { account: session.books }).then((m) => [
    h("h2.member-name", {}, m.name),
    tiles([t.balance, money(m.balance), m.advanced > 0 && `${t.advanced} ${money(m.advanced)}`], [t.limit, money(m.set_limit)], [t.duesOwed, money(m.dues_owed ?? 0)]),
    h("div.columns", {}, section(t.member.history, statement(m, false)), section(t.books.statement, statementForm(m.account), proofButton())),
  ]),
});
