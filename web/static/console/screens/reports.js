// Trade by month, and the accounts that may need a steward's eye.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { field, notice, section } from "../../common/widgets.js";
import { count, day, money, month } from "../format.js";
import { roundUp } from "../health.js";
import { accountLink, action, empty, fileButton, table } from "../parts.js";
import { t } from "../strings.js";
import { proofButton } from "./payment.js";

const words = t.reports;
const shownRows = 100;
const chartedMonths = 24;

export function reports(argument = "") {
  const asked = new URLSearchParams(argument);
  return { title: t.menu.reports, tab: "reports", body: body({ kind: asked.get("kind") ?? "trade", sort: asked.get("sort") ?? "" }) };
}

const address = (wish) => `#reports/${new URLSearchParams(wish)}`;

async function body(wish) {
  const [all, found] = await Promise.all([call("reports"), call("report", { ...wish, limit: shownRows })]);
  const choice = ({ kind, title }) =>
    h(`a.button${kind === wish.kind ? ".primary" : ""}`, { href: address({ kind }), "aria-current": kind === wish.kind && "true" }, title);
  const save = async () => download(`${wish.kind}.csv`, "text/csv", await call("reportCSV", wish));
  return [
    h("nav.buttons", { "aria-label": t.menu.reports }, [{ kind: "trade", title: words.trade }, ...all].map(choice)),
    h("div.spread", {}, h("p", {}, found.report.about), action(words.save, save)),
    found.months ? trade(found) : accounts(found),
    found.months && [books(), proofButton()],
  ];
}

/** @param {number} time */
const utcDay = (time) => new Date(time).toISOString().slice(0, 10);

function books() {
  const verdict = h("div", { "aria-live": "polite" });
  async function check(text) {
    fill(verdict);
    const { height, time, period: { from = 0, until = 0 } = {} } = await call("verifyBooks", { text });
    const period = from || until ? words.onlyPeriod(from && utcDay(from), until && utcDay(until - 1)) : "";
    fill(verdict, notice("good", words.verified(count(height), day(time)) + period));
  }
  const dates = { from: "", to: "" };
  const dateField = (/** @type {"from" | "to"} */ end) => field(end, words.period[end], { type: "date", oninput: (event) => (dates[end] = event.target.value) });
  return section(words.books, h("div.card.stack", {},
    h("p.small.soft", {}, words.aboutBooks),
    h("div.buttons", {}, dateField("from"), dateField("to")),
    h("div.buttons", {},
      action(words.saveBooks, async () => download("books.journal", "text/plain", await call("books", dates))),
      fileButton(words.checkBooks, "list", check),
    ),
    verdict,
  ));
}

function accounts({ report: { kind, sort, amount }, rows, count: listed, total }) {
  if (listed === 0) return empty(words.nobody);
  function sortable(key, label, cell, style = ".number") {
    const order = { [key]: "ascending", [`-${key}`]: "descending" }[sort];
    const arrow = h("span", { "aria-hidden": "true" }, { ascending: " ↑", descending: " ↓" }[order]);
    return [h("a", { href: address({ kind, sort: sort === key ? `-${key}` : key }) }, label, arrow), cell, style, order];
  }
  return [
    h("p", {}, words.summary(count(listed), amount, money(total)), rows.length < listed && words.first(count(rows.length))),
    table([
      sortable("name", t.name, (a) => accountLink(a.account, a.name || a.account), ""),
      sortable("amount", amount, (a) => money(a.amount)),
      sortable("account", t.account, (a) => a.account),
      sortable("balance", t.balance, (a) => money(a.balance)),
      sortable("limit", t.limit, (a) => money(a.limit)),
      sortable("used", t.lastUsed, (a) => day(a.used)),
    ], rows),
  ];
}

function trade({ months: counted, columns }) {
  const months = counted.map((m, i) => ({ ...m, amount: columns[0].amounts[i], figures: columns.map(({ amounts }) => amounts[i]) }));
  const shown = months.slice(-chartedMonths);
  const top = roundUp(Math.max(...shown.map((m) => m.amount)) / 100);
  function bar(m) {
    const element = h("span.known", { title: `${month(m.month)}: ${money(m.amount)}` });
    element.style.height = `${Math.max(0, m.amount) / top}%`;
    return element;
  }
  const labels = (style, texts) => h(`div.${style}`, { "aria-hidden": "true" }, texts.map((text) => h("span", {}, text)));
  return [
    h("div.card.chart", {},
      labels("scale", [top, top / 2, 0].map(count)),
      h("div.bars.months", { role: "img", "aria-label": words.chart(columns[0].title) }, shown.map(bar)),
      labels("span", [...new Set([shown[0], shown.at(-1)])].map((m) => month(m.month))),
    ),
    table([
      [words.month, (m) => month(m.month)],
      [t.overview.payments, (m) => count(m.spends), ".number"],
      ...columns.map(({ title }, i) => [title, (m) => money(m.figures[i]), ".number"]),
    ], months.toReversed()),
  ];
}
