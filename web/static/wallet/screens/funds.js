// Where all of the account's credit is, and asking for this device to carry more of it.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, link, list, notice, row, section } from "../../common/widgets.js";
import { deadline, moment, money } from "../format.js";
import { amountField, form, paymentRow, verdict } from "../parts.js";
import { present } from "../shell.js";
import { state } from "../state.js";
import { t } from "../strings.js";
import { sync } from "../sync.js";

const total = (devices) => devices.reduce((sum, device) => sum + device.escrow, 0);

export function funds() {
  const page = { title: t.funds.title, back: "home", watch: () => [state.funds, state.remaining, state.payments] };
  if (!state.funds) return { ...page, body: notice("info", t.funds.unknown) };
  const { balance, limit, advanced, time, devices } = state.funds;
  const others = devices.filter((d) => d.device !== state.device && d.escrow > 0 && !d.held);
  const held = devices.filter((d) => d.escrow > 0 && d.held);
  const unconfirmed = state.payments.filter((p) => p.status === "saved").map((p) => paymentRow(p));
  const body = [
    shares({ here: state.remaining, others: total(others), held: total(held), free: state.funds.free }),
    link("carry", ".primary", icon("plus"), t.funds.carryMore),
    others.length > 0 && section(t.funds.shares.others, list(others.map((d) => deviceRow(d, t.funds.carriedUntil(deadline(d.expires)))))),
    held.length > 0 && section(t.funds.shares.held, list(held.map((d) => deviceRow(d, whyHeld(d)))), h("p.small.soft", {}, t.funds.whyHeld)),
    unconfirmed.length > 0 && section(t.funds.unconfirmed, list(unconfirmed)),
    section(t.funds.account,
      facts([t.funds.balance, money(balance)], [t.funds.limit, money(limit)], advanced > 0 && [t.funds.advanced, money(advanced)]),
      advanced > 0 && h("p.small.soft", {}, t.funds.whyAdvanced),
      h("p.small.soft", {}, t.funds.asOf(moment(time))),
    ),
  ];
  return { ...page, body };
}

function shares(amounts) {
  const parts = Object.entries(amounts).filter(([name, amount]) => amount > 0 || name === "here" || name === "free");
  const bar = parts.filter(([, amount]) => amount > 0).map(([name, amount]) => {
    const piece = h(`span.share-${name}`);
    piece.style.flexGrow = amount;
    return piece;
  });
  const key = facts(...parts.map(([name, amount]) => [[h(`span.swatch.share-${name}`), t.funds.shares[name]], money(amount)]));
  key.classList.remove("card");
  return h("section.card.stack", {}, h("div.shares", { "aria-hidden": "true" }, bar), key);
}

const deviceRow = ({ device, name, escrow }, detail) =>
  row({ badge: icon("phone"), title: name || t.settings.unnamed(device), detail, end: h("span.figure", {}, money(escrow)) });

const whyHeld = ({ lost, expires, claimable }) =>
  [lost ? t.funds.lost : t.funds.away(deadline(expires)), claimable > state.funds.time && t.funds.claimable(deadline(claimable))].filter(Boolean).join(" ");

export function carry() {
  const submit = async ({ amount }) => present(carried, await sync({ want: amount }));
  const hint = t.carry.hint(money(state.remaining), money(state.funds?.free ?? 0));
  return {
    title: t.funds.carryMore,
    back: "funds",
    body: [form({ fields: amountField(t.carry.label, { required: true, autofocus: true, hint }), label: t.carry.ask, submit }), notice("info", t.carry.risk)],
  };
}

function carried({ short }) {
  return {
    title: t.funds.carryMore,
    body: [
      h("div.card", {}, verdict(short ? "warn" : "good", short ? "alert" : "check", t.carry.now, h("p.figure", {}, money(state.remaining)))),
      short && notice("warn", state.stopped ? t.warnings.stopped[state.stopped] : t.carry.short),
      link("home", ".primary", t.done),
    ],
  };
}
