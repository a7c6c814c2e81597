// Parts that several of the console's screens use.

import { call } from "../common/core.js";
import { fill, h } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { chip, field, form, notice } from "../common/widgets.js";
import { accountName, day, explain, moment, money } from "./format.js";
import { t } from "./strings.js";

/** Goes to an address, or draws it again if it is the present one. */
export function go(address) {
  history.pushState(null, "", `#${address}`);
  dispatchEvent(new HashChangeEvent("hashchange"));
}

/** Large figures: each of `items` is [label, figure, remark]. */
export const tiles = (...items) =>
  h("dl.tiles", {}, items.map(([label, figure, remark]) =>
    h("div.card.tile", {}, h("dt", {}, label), h("dd.figure", {}, figure), remark && h("dd.small.soft", {}, remark))));

/** A column is [heading, cell(item), style, order], where `order` says which way the rows are sorted by it. */
export function table(columns, items, rowStyle = (_item) => "") {
  const heading = ([text, , style = "", order = undefined]) => (text ? h(`th${style}`, { scope: "col", "aria-sort": order }, text) : h("td"));
  const label = (text) => text?.firstChild?.textContent ?? text; // for a narrow screen, which has no columns
  const row = (item) => h(`tr${rowStyle(item)}`, {}, columns.map(([text, cell, style = ""]) => h(`td${style}`, { "data-label": label(text) }, cell(item))));
  return h("div.card.sheet", {}, h("table", {}, h("thead", {}, h("tr", {}, columns.map(heading))), h("tbody", {}, items.map(row))));
}

export const empty = (text) => h("p.card.soft", {}, text);

export const accountLink = (number, text = accountName(number)) => h("a", { href: `#member/${number}` }, text);

/** A button that does one thing, and says why if it cannot. */
export const action = (label, submit, style = "") => form({ fields: [], label, style, submit, explain });

/** Drafts an order, and shows it for signing. */
export const draft = async (wish) => go(`order/${(await call("draft", wish)).id}`);

/** A form that drafts an order about one amount. */
export const amountForm = (wish, label, button, present, ...more) =>
  form({
    fields: [field("amount", label, { required: true, inputmode: "decimal", placeholder: money(present) }), ...more],
    label: button, style: "", explain,
    submit: (filled) => draft({ ...wish, ...filled }),
  });

/** A button that hands the text of a chosen file to `take`. */
export function fileButton(label, picture, take, style = "") {
  const problem = h("div", { role: "alert" });
  async function onchange({ target }) {
    const [file] = target.files;
    if (!file) return;
    fill(problem);
    try {
      await take(await file.text());
    } catch (error) {
      fill(problem, notice("bad", explain(error.code ?? error.name, error.message)));
    }
    target.value = ""; // so that the same file can be chosen again, once it is mended
  }
  return h("div.stack.tight", {}, h(`label.button${style}`, {}, icon(picture), label, h("input.unseen", { type: "file", onchange })), problem);
}

/** Lists what a search finds with `show(accounts)`, a page at a time. */
export async function results(search, show, nothing) {
  const place = h("div.stack");
  const found = [];
  async function load(from) {
    const { accounts, next } = await call("find", { ...search, from });
    found.push(...accounts);
    fill(place, found.length > 0 ? show(found) : empty(nothing), next && h("div.buttons", {}, action(t.members.more, () => load(next))));
  }
  await load();
  return place;
}

const unlessZero = (amount) => (amount === 0 ? h("span.soft", {}, t.none) : money(amount));

const marks = ({ closed, suspended, paused, devices }) =>
  h("span.chips", {},
    suspended && chip("bad", "lock", closed ? t.members.marks.closed : t.members.marks.suspended),
    paused && chip("warn", "pause", t.members.marks.paused),
    devices.some((device) => device.barred) && chip("bad", "alert", t.members.marks.barred),
    devices.some((device) => device.owed) && chip("warn", "alert", t.members.marks.owes),
  );

/** The names of the devices in use, which help to tell namesakes apart. */
function deviceNames({ devices }) {
  const names = devices.filter((d) => d.name && !d.lost).map((d) => d.name);
  return names.length > 0 && h("p.small.soft", {}, names.join(", "));
}

export const accountsTable = (accounts) =>
  table([
    [t.name, (a) => [accountLink(a.account, a.name || a.account), marks(a), deviceNames(a)]],
    [t.account, (a) => a.account, ".number"],
    [t.balance, (a) => money(a.balance), ".number"],
    [t.limit, (a) => money(a.limit), ".number"],
    [t.held, (a) => unlessZero(a.held), ".number"],
    [t.advanced, (a) => unlessZero(a.advanced), ".number"],
    [t.lastUsed, (a) => day(Math.max(0, ...a.devices.map((d) => d.used ?? 0))), ".number"],
  ], accounts);

/** The newest lines of an account. */
export function statement({ account, lines }) {
  if (lines.length === 0) return empty(t.member.noHistory);
  const change = ({ from, to, amount }) => (to === account ? amount : 0) - (from === account ? amount : 0);
  return table([
    [t.member.when, (line) => moment(line.time * 1000)],
    [t.member.what, (line) => [t.member.kinds[line.kind] ?? line.kind, line.ref && h("p.small.soft", {}, line.ref)]],
    [t.member.with, (line) => accountLink(line.from === account ? line.to : line.from)],
    [t.amount, (line) => money(change(line)), ".number"],
  ], lines);
}
