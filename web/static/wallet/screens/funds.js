// Where all of the account's credit is, and how much of it this device should carry.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, link, list, notice, row, section } from "../../common/widgets.js";
import { deadline, moment, money, typed } from "../format.js";
import { t } from "../language.js";
import { amountField, deviceRow, form, paymentRow, verdict } from "../parts.js";
import { explain } from "../problems.js";
import { present } from "../shell.js";
import { change, state } from "../state.js";
import { syncBriefly } from "../sync.js";

const isTied = (d) => d.escrow > 0 && (d.held || d.lost);
const isOther = (d) => d.escrow > 0 && !isTied(d) && d.device !== state.device;

/** Why this device, or its whole account, has been stopped. A staff till is refused credit as receive-only, so only the account shows it a suspension. */
export function whyStopped() {
  const why = state.stopped || (state.funds?.suspended && "suspended");
  return why === "suspended" && state.funds?.closed ? "closed" : why;
}

/** A device that was reported lost may not read its account, so all that it knows of that is old. */
export const isLost = () => state.stopped === "lost";

/** Why this device can get no more credit, if it cannot. */
export const noTopUps = () => whyStopped() || (state.funds?.paused && "paused");

/** The balance at which the account has no credit left. It goes by the limit that the stewards set, since `limit` follows any debt beyond that. */
export const lowest = () => (state.funds?.dues_owed ?? 0) - (state.funds?.set_limit ?? 0);

/** The account's credit that this device cannot spend with no signal. With what it can, that makes the balance plus the limit, less dues. */
export function elsewhere() {
  const others = (state.funds?.devices ?? []).filter(isOther).reduce((sum, d) => sum + d.escrow, 0);
  const held = state.tiedUp.amount;
  // The last view's own figure would miss a top-up since then, and this device's credit once it has expired.
  const free = state.balance - lowest() - state.remaining - others - held;
  return { others, free: noTopUps() ? 0 : Math.max(0, free), held };
}

export function funds() {
  const page = { title: t.funds.title, back: "home", watch: () => [state.funds, state.remaining, state.payments, state.want] };
  if (isLost()) return { ...page, body: notice("warn", t.history.lost) };
  if (state.receiveOnly) return { ...page, body: notice("info", t.home.receiveOnly) };
  if (!state.funds) return { ...page, body: notice("info", t.funds.unknown) };
  const { set_limit: limit, advanced, dues_owed: dues, time, devices } = state.funds;
  const [tied, others] = [devices.filter(isTied), devices.filter(isOther)];
  const unconfirmed = state.payments.filter((p) => p.status === "saved").map((p) => paymentRow(p));
  const until = (d) => [d.main && t.main.mark, t.funds.carriedUntil(deadline(d.expires))].filter(Boolean).join(" · ");
  const body = [
    shares({ here: state.remaining, ...elsewhere() }),
    h("p.small.soft", {}, t.funds.moves),
    tied.length > 0 && section(t.funds.shares.held, list(tied.map((d) => deviceRow(d, whyTied(d)))), waysBack(state.tiedUp)),
    list([carryRow()]),
    others.length > 0 && section(t.funds.shares.others, list(others.map((d) => deviceRow(d, until(d))))),
    unconfirmed.length > 0 && section(t.funds.unconfirmed, list(unconfirmed)),
    section(t.funds.account,
      facts(
        [t.home.balance, money(state.balance)], [t.funds.limit, money(limit)],
        advanced > 0 && [t.funds.advanced, money(advanced)], dues > 0 && [t.funds.dues, money(dues)],
      ),
      dues > 0 && h("p.small.soft", {}, t.funds.whyDues),
      advanced > 0 && h("p.small.soft", {}, t.funds.whyAdvanced),
      h("p.small.soft", {}, t.funds.asOf(moment(time))),
    ),
  ];
  return { ...page, body };
}

function shares(amounts) {
  const parts = Object.entries(amounts).filter(([name, amount]) => amount > 0 || name === "here");
  const bar = parts.filter(([, amount]) => amount > 0).map(([name, amount]) => {
    const piece = h(`span.share-${name}`);
    piece.style.flexGrow = amount;
    return piece;
  });
  const key = facts(...parts.map(([name, amount]) => [[h(`span.swatch.share-${name}`), t.funds.shares[name]], money(amount)]));
  key.classList.remove("card");
  return h("section.card.stack", {}, h("div.shares", { "aria-hidden": "true" }, bar), key);
}

const whyTied = ({ lost, expires }) => (lost ? t.funds.lost : t.funds.away(deadline(expires)));

function waysBack({ amount, advance, from }) {
  const words = t.funds.waysBack;
  const lends = from > state.funds.time ? words.later(money(advance), deadline(from)) : words.now(money(advance));
  const rest = amount - advance - state.funds.advanced;
  return [words.returns, advance > 0 && lends, rest > 0 && words.rest(money(rest))].map((text) => text && h("p.small", {}, text));
}

const carrying = () => (state.want === null ? t.carry.automatic : t.carry.setTo(money(state.want)));

export const carryRow = () =>
  row({ address: "carry", badge: icon("sync"), title: t.carry.title, detail: carrying() });

export function carry() {
  // With no signal the amount is remembered all the same.
  const ask = async (want) => {
    await change("setWant", { want });
    const since = performance.now();
    await syncBriefly();
    present(carried, since);
  };
  const hint = t.carry.hint(money(state.remaining), money(elsewhere().free));
  const value = state.want > 0 && typed(state.want);
  return {
    title: t.carry.title,
    back: "funds",
    body: [
      form({ fields: amountField(t.carry.label, { required: true, autofocus: true, hint, value }), label: t.carry.ask, submit: ({ amount }) => ask(amount) }),
      state.want !== null && form({ label: t.carry.backToAutomatic, style: "", submit: () => ask("auto") }),
      notice("info", t.carry.risk),
    ],
  };
}

/** Why this device got less than it was set to have. */
function whyShort() {
  const { others, held } = elsewhere();
  const cap = state.funds?.devices.find((d) => d.device === state.device)?.cap;
  if (noTopUps()) return explain(noTopUps());
  if (cap < state.want) return t.carry.capped(money(cap));
  return others > 0 ? t.carry.short : held > 0 ? t.carry.tiedUp(money(held)) : t.carry.noMore;
}

/** Shows what came of a choice made at that time. The sync that carries it out may end while this is shown. */
function carried(since) {
  const later = state.synced.began < since;
  const short = !later && state.synced.short;
  const look = short || later ? ["warn", "alert"] : ["good", "check"];
  return {
    title: t.carry.title,
    watch: () => [state.synced.began < since, state.synced.short, state.remaining],
    body: [
      h("div.card", {}, verdict(...look, later ? t.carry.still : t.carry.now, h("p.figure", {}, money(state.remaining)))),
      later && notice("warn", t.carry.later),
      short && notice("warn", whyShort()),
      h("p.soft.centred", {}, carrying()),
      link("home", ".primary", t.done),
    ],
  };
}
