// Parts that several of the console's screens use.

import { isCapPending } from "../common/cap.js";
import { call } from "../common/core.js";
import { fill, h } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { chip, field, form, notice } from "../common/widgets.js";
import { accountName, day, explain, moment, money, reserveNumber } from "./format.js";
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
      await take(await call("text", {}, new Uint8Array(await file.arrayBuffer())));
    } catch (error) {
      fill(problem, notice("bad", explain(error.code ?? error.name, error.message)));
      problem.scrollIntoView({ block: "nearest" });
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

/**
 * The limit that the stewards set, and a remark on what is still out above it.
 * @param {number} inForce the limit that the ledger goes by
 * @param {number} [beyond] how much of that is above the one that was set
 * @returns {[string, string | false]}
 */
export const limitAndRest = (inForce, beyond = 0) => [money(inForce - beyond), beyond > 0 && t.stillOut(money(beyond))];

/** @param {{limit: number, set_limit: number}} account */
function limitCell({ limit, set_limit: set }) {
  const [figure, rest] = limitAndRest(limit, limit - set);
  return [figure, rest && h("p.small.soft", {}, rest)];
}

const marks = ({ vacant, closed, suspended, paused, devices }) =>
  h("span.chips", {},
    vacant && chip("bad", "lock", t.members.marks.vacant),
    suspended && chip("bad", "lock", closed ? t.members.marks.closed : t.members.marks.suspended),
    paused && chip("warn", "pause", t.members.marks.paused),
    devices.some((device) => device.barred) && chip("bad", "alert", t.members.marks.barred),
    devices.some((device) => device.owed) && chip("warn", "alert", t.members.marks.owes),
    devices.some(isCapPending) && chip("warn", "clock", t.members.marks.capPending),
  );

/** The names of the devices in use, which help to tell namesakes apart. */
function deviceNames({ devices }) {
  const names = devices.filter((d) => d.name && !d.lost).map((d) => d.name);
  return names.length > 0 && h("p.small.soft", {}, names.join(", "));
}

export const accountsTable = (accounts) =>
  table([
    [t.name, (a) => [accountLink(a.account, a.name || a.account), marks(a), a.member_no && h("p.small.soft", {}, t.oldNumber(a.member_no)), deviceNames(a)]],
    [t.account, (a) => a.account, ".number"],
    [t.balance, (a) => money(a.balance), ".number"],
    [t.limit, limitCell, ".number"],
    [t.held, (a) => unlessZero(a.held), ".number"],
    [t.advanced, (a) => unlessZero(a.advanced), ".number"],
    [t.lastUsed, (a) => day(Math.max(0, ...a.devices.map((d) => d.used ?? 0))), ".number"],
  ], accounts);

/**
 * Asks whose some accounts are. With no answer, their numbers will do.
 * @param {(string | undefined)[]} accounts
 * @returns {Promise<Record<string, {name: string}>>}
 */
export const namesOf = (accounts) => call("names", { accounts: [...new Set(accounts.filter(Boolean))] }).catch(() => ({}));

/** @param {{kind: string, note: string, refund?: {device: number, seq: number}}} line */
function whatFor({ kind, note, refund }) {
  const words = t.member;
  const isRefund = refund && kind === "spend";
  const about = isRefund ? `${refund.device}:${refund.seq}` : ["made_good", "recouped"].includes(kind) && note;
  const detail = about ? words.ofPayment(about) : note;
  return [isRefund ? words.refund : (words.kinds[kind] ?? kind), detail && h("p.small.soft", {}, detail)];
}

/** An account's history, newest first, with a button for more. */
export function statement({ account, history }, linked = true) {
  if (history.lines.length === 0) return empty(t.member.noHistory);
  const change = ({ from, to, amount }) => (to === account ? amount : 0) - (from === account ? amount : 0);
  /** @param {{other: string, name: string}} line */
  function party({ other, name }) {
    const text = (other !== reserveNumber && name) || accountName(other);
    return linked ? accountLink(other, text) : text;
  }
  const columns = [
    [t.member.when, (line) => moment(line.time * 1000)],
    [t.member.what, whatFor],
    [t.member.with, party],
    [t.amount, (line) => money(change(line)), ".number"],
  ];
  const [place, all] = [h("div.stack"), []];
  function add({ lines, next }) {
    all.push(...lines);
    const more = async () => add(await call("history", { account, cursor: next }));
    return fill(place, table(columns, all), next && h("div.buttons", {}, action(t.members.more, more)));
  }
  return add(history);
}
