// Orders: reading one, signing it, passing it on, submitting it, and the invitations that it yields.

import { call } from "../../common/core.js";
import { download, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { qrCode } from "../../common/qr.js";
import { chip, facts, list, notice, row, section } from "../../common/widgets.js";
import { accountName, count, moment, money, reserveNumber } from "../format.js";
import { accountLink, action, empty, fileButton, go, table } from "../parts.js";
import { refreshSession, session } from "../shell.js";
import { t } from "../strings.js";

const words = t.orders;
const invitationLink = `${new URL("..", location.href)}#invited/`;

const openFile = () => fileButton(words.open, "plus", async (text) => go(`order/${(await call("take", { text })).id}`));

export const orders = () => ({
  title: t.menu.orders, tab: "orders",
  body: call("papers").then((papers) => [
    h("p", {}, words.about(session.bylaws.threshold)),
    h("div.buttons", {}, openFile()),
    papers.length > 0 ? list(papers.map(paperRow)) : empty(words.empty),
  ]),
});

const paperRow = (paper) =>
  row({
    address: `order/${paper.id}`, badge: icon("pen"), title: describe(paper).join("; "),
    detail: words.signedOf(paper.signedBy.length, paper.bylaws.threshold), end: stateChip(paper),
  });

function stateChip({ done, expired, missing, signedByMe }) {
  if (done) return chip("good", "check", words.states.done);
  if (expired) return chip("bad", "cross", words.states.expired);
  if (missing === 0) return chip("warn", "next", words.states.ready);
  return signedByMe ? chip("info", "clock", words.states.waiting) : chip("warn", "pen", words.states.unsigned);
}

const openingsOf = (actions) => actions.filter(({ kind }) => kind === "open_accounts").flatMap(({ openings }) => openings);

/** A paper's sentences, with the members' names where they are known. */
function describe({ says }, names = {}) {
  const who = (account) => (names[account] ? `${names[account]} (${account})` : accountName(account));
  const phrase = ({ text, account, amount }) => (account ? who(account) : amount ? money(amount) : text);
  return says.map((phrases) => phrases.map(phrase).join("").replace(/^./, (first) => first.toUpperCase()));
}

/** Asks the committee whose accounts these are. A steward can still sign if it is slow to say. */
async function namesOf(actions) {
  const numbers = actions.flatMap(({ account, to = reserveNumber }) => [account, to]).filter((account) => account !== reserveNumber);
  const found = Promise.all(numbers.map((text) => call("find", { text }))).catch(() => []);
  const pages = await Promise.race([found, new Promise((resolve) => setTimeout(resolve, 5000, []))]);
  return Object.fromEntries(pages.flatMap(({ accounts }) => accounts).map(({ account, name }) => [account, name]));
}

export const order = (id) => ({ title: words.title, tab: "orders", body: body(id) });

async function body(id) {
  const paper = (await call("papers")).find((candidate) => candidate.id === id);
  if (!paper) throw { code: "no_order" };
  const names = await namesOf(paper.actions);
  const subject = paper.opened?.length === 1 ? paper.opened[0] : Object.keys(names)[0];
  const summary = h("section.card.stack", {},
    h("div", {}, stateChip(paper)),
    describe(paper, names).map((sentence) => h("h2", {}, sentence)),
    !paper.done && [h("p.small.soft", {}, words.validUntil(moment(paper.expires))), nextStep(paper)],
    subject && h("p", {}, accountLink(subject, words.seeAccount)),
  );
  return h("div.columns", {},
    h("div.stack", {}, summary, paper.done && paper.invites && (await invitation(paper)), details(paper.actions)),
    h("div.stack", {}, signatures(paper), discard(paper)),
  );
}

function nextStep({ id, missing, signedByMe, awaited }) {
  const steps = (label, ...methods) => action(label, async () => {
    for (const method of methods) await call(method, { id });
    if (methods.includes("submit")) await refreshSession().catch(() => {}); // the order may have removed this steward
    go(`order/${id}`);
  }, ".primary");
  if (missing === 0) return h("div.buttons", {}, steps(words.submit, "submit"));
  if (!signedByMe) return h("div.buttons", {}, missing === 1 && !awaited ? steps(words.signAndSubmit, "sign", "submit") : steps(words.sign, "sign"));
  return [notice("info", awaited?.length === missing ? words.countersign(awaited.join(", ")) : words.passOn(missing)), h("div.buttons", {}, saveFile(id, ".primary"), openFile())];
}

const saveFile = (id, style) =>
  action(words.save, async () => download(`order-${id.slice(0, 8)}.json`, "application/json", await call("export", { id })), style);

function details(actions) {
  const openings = openingsOf(actions);
  const [name, key, address] = words.nodeColumns;
  const nodes = ({ committee }) =>
    table([[name, (n) => n.name], [key, (n) => h("span.code.small.key", {}, n.key)], [address, (n) => n.api]], committee.nodes);
  return [
    (openings.length > 1 || openings[0]?.devices) && table([
      [t.name, (o) => o.name],
      [words.openingDevices, (o) => count(o.devices?.length ?? 0), ".number"],
      [t.limit, (o) => money(o.limit), ".number"],
    ], openings),
    actions.map(({ limits }) => limits && table([[t.account, (row) => accountLink(row.account)], [t.limit, (row) => money(row.limit), ".number"]], limits)),
    actions.filter(({ committee }) => committee).map(nodes),
  ];
}

function signatures({ id, signedBy, done, missing, bylaws, awaited = [] }) {
  const state = (name) => (signedBy.includes(name) ? chip("good", "check", words.signed) : chip("info", "clock", words.notSigned));
  return section(words.signatures,
    facts(...bylaws.stewards.map(({ name }) => [name, state(name)]), ...awaited.map((name) => [words.newSteward(name), state()])),
    h("p.small.soft", {}, words.signedOf(signedBy.length, bylaws.threshold)),
    bylaws.threshold > 1 && (done || missing === 0) && saveFile(id),
  );
}

function discard({ id, invites, done, signedByMe }) {
  const remove = async () => {
    await call("discard", { id });
    go("orders");
  };
  return h("section.stack.tight", {},
    action(words.discard, remove),
    invites && h("p.small.soft", {}, words.discardInvites),
    signedByMe && !done && h("p.small.soft", {}, words.discardSigned),
  );
}

async function invitation({ id, key }) {
  if (!key) {
    const save = async () => download("invitations.csv", "text/csv", await call("invitations", { id, link: invitationLink }));
    return h("section.card.stack", {}, h("p", {}, words.invitationsAbout), h("div.buttons", {}, action(words.invitations, save, ".primary")));
  }
  const link = invitationLink + key;
  const copied = h("p.small", { role: "status" });
  const copy = async () => {
    await navigator.clipboard.writeText(link);
    copied.textContent = words.copied;
  };
  return section(words.invitation, h("div.card.stack.invitation", {},
    await qrCode(link, { label: words.invitationCode, still: true }),
    h("div.stack", {},
      h("p", {}, words.invitationAbout),
      h("p.code", { id: "invitation" }, link),
      h("div.buttons", {}, action(words.copy, copy, ".primary"), action(words.print, () => print())),
      copied,
    ),
  ));
}
