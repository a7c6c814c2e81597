// The stewards, the periods, the secret that opens receipts and the version of the rules, and orders that change them.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { facts, field, form, section } from "../../common/widgets.js";
import { count, explain, money } from "../format.js";
import { action, draft, table } from "../parts.js";
import { refreshSession } from "../shell.js";
import { t } from "../strings.js";

const words = t.bylaws;
const day = 24 * 60 * 60 * 1000;

const amend = (amendment) => draft({ amendment });

/** A form that drafts the amendment which `read` makes of its fields. */
const amendingForm = (label, fields, read) =>
  form({ fields, label, style: "", explain, submit: async (values) => amend(await read(values)) });

const number = (name, label, placeholder, limits) => field(name, label, { type: "number", placeholder, ...limits });

export const bylaws = () => ({ title: t.menu.bylaws, tab: "bylaws", body: body() });

async function body() {
  const [{ bylaws: present }, clerk] = await Promise.all([refreshSession(), call("clerk")]);
  const card = (title, about, ...content) => section(title, h("div.card.stack", {}, h("p.small.soft", {}, about), content));
  return h("div.columns", {},
    h("div.stack", {},
      section(words.stewards, stewardsTable(present), facts([words.threshold, present.threshold])),
      card(words.changeStewards, words.aboutStewards, stewardsForm(present)),
    ),
    h("div.stack", {},
      card(words.periods, words.aboutPeriods, periodsForm(present)),
      card(words.clerk, words.aboutClerk, clerkForms(clerk)),
      card(words.secret, words.aboutSecret, action(words.newSecret, () => amend({ newSecret: true }))),
      card(words.rules(present.rules), words.aboutRules, rulesForm(present)),
    ),
  );
}

const stewardsTable = ({ stewards }) =>
  table([[t.name, ({ name }) => name], [words.key, ({ key }) => h("span.code.small.key", {}, key)]], stewards);

function stewardsForm({ stewards, threshold }) {
  const leaver = field("remove", words.remove, { tag: "select" });
  leaver.querySelector("select").append(h("option", { value: "" }, words.nobody), ...stewards.map(({ name }) => h("option", { value: name }, name)));
  const fields = [field("card", words.add, { type: "file" }), leaver, number("needed", words.threshold, threshold, { min: 1 })];
  return amendingForm(words.reviewStewards, fields, async ({ card, remove, needed }) =>
    ({ add: card.name ? [await readCard(card)] : [], remove: remove ? [remove] : [], threshold: Number(needed) }));
}

export const clerkTerms = ({ name, accounts, limit }) => h("p", {}, words.clerkTerms(name, count(accounts), money(limit)));

const clerkForms = (clerk) => [
  /[^0]/.test(clerk.key) ? [clerkTerms(clerk), action(words.dismiss, () => draft({ kind: "dismiss_clerk" }))] : h("p", {}, words.noClerk),
  form({
    fields: [
      field("clerkCard", words.clerkCard, { type: "file", required: true }),
      number("accounts", words.clerkAccounts, "", { min: 1, max: 1e6, required: true }),
      field("amount", words.clerkLimit, { inputmode: "decimal", required: true }),
    ],
    label: words.appoint, style: "", explain,
    submit: async ({ clerkCard, accounts, amount }) =>
      draft({ kind: "appoint_clerk", amount, clerk: { ...(await readCard(clerkCard)), accounts: Number(accounts) } }),
  }),
];

async function readCard(file) {
  const card = await file.text().then(JSON.parse).catch(() => undefined);
  if (!card?.name || !/^[0-9a-f]{64}$/.test(card.key)) throw { code: "bad_card" };
  return card;
}

const rulesForm = ({ rules }) =>
  amendingForm(words.reviewRules, number("to", words.newRules, "", { min: rules + 1, required: true }), ({ to }) => ({ rules: Number(to) }));

function periodsForm(present) {
  const days = (name, label, ms) => number(name, label, Number((ms / day).toPrecision(3)), { min: 0.001, step: "any" });
  const fields = [
    days("lifetime", words.lifetime, present.grant_lifetime_ms),
    days("claim", words.claimWindow, present.claim_window_ms),
    number("percent", words.advancePercent, present.advance_percent, { min: 0, max: 100 }),
  ];
  return amendingForm(words.reviewPeriods, fields, ({ lifetime, claim, percent }) =>
    ({ grantLifetime: Math.round(lifetime * day), claimWindow: Math.round(claim * day), advancePercent: percent === "" ? null : Number(percent) }));
}
