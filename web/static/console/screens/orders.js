// Orders: the shared inbox, approving and withdrawing, and the invitations that it yields.

import { call } from "../../common/core.js";
import { download, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { qrCode } from "../../common/qr.js";
import { chip, facts, list, notice, row, section } from "../../common/widgets.js";
import { day, moment, money, who } from "../format.js";
import { accountLink, action, empty, fileButton, go, namesOf, table } from "../parts.js";
import { refreshSession, session } from "../shell.js";
import { t } from "../strings.js";

const words = t.orders;
const invitationLink = `${new URL("..", location.href)}#invited/`;

const openFile = () => fileButton(words.open, "plus", async (text) => go(`order/${(await call("take", { text })).id}`));

/** Whether an order in the inbox may yet be carried out. */
export const isOpen = ({ state }) => state === "waiting" || state === "ready";

let acting = false;
let shown;

/** Fetches the papers, and draws the screen again whenever other stewards change one that `matters`. */
async function watch(signal, matters = (_paper) => true) {
  const papers = await call("papers");
  const gist = (all) => JSON.stringify(all.filter(matters).map(({ id, state, signedBy, declinedBy, partDone }) => [id, state, signedBy, declinedBy, partDone]));
  shown = gist(papers);
  async function look() {
    const now = signal.aborted || acting || document.hidden ? undefined : await call("papers").then(gist, () => undefined);
    if (signal.aborted) return;
    if (now && !acting && now !== (shown ??= now)) dispatchEvent(new HashChangeEvent("hashchange"));
    else setTimeout(look, 5000);
  }
  setTimeout(look, 5000);
  return papers;
}

export const orders = (_, signal) => ({ title: t.menu.orders, tab: "orders", body: inbox(signal) });

/** @param {AbortSignal} signal */
async function inbox(signal) {
  const papers = await watch(signal);
  const names = await namesOf(papers.flatMap(({ says }) => says.flat().map(({ account }) => account)));
  const rows = [...papers.filter(isOpen), ...papers.filter((paper) => !isOpen(paper))].map((paper) => paperRow(paper, paper.lost ? {} : names));
  return [
    !session.clerk && h("p", {}, words.about(session.bylaws.threshold)),
    papers.length > 0 ? h("div.orders", {}, list(rows)) : empty(words.empty),
    !session.clerk && h("div.buttons", {}, openFile()),
  ];
}

/** @param {{by?: string, drafted: number}} paper */
const origin = ({ by, drafted }) => [by && words.proposedBy(by), words.draftedOn(day(drafted))].filter(Boolean).join(" · ");

const paperRow = (paper, names) =>
  row({
    address: `order/${paper.id}`, badge: icon("pen"), title: describe(paper, names).join("; "),
    detail: origin(paper), end: paper.state === "draft" ? chip("info", "pen", words.states.draft) : stateChip(paper),
  });

function stateChip({ state, signedByMe, withdrawnByMe, doneBefore, actions }) {
  if (state === "done" && doneBefore) return chip("warn", "cross", ["pay_out", "make_good"].includes(actions[0].kind) ? words.states.notPaid : words.states.didNothing);
  if (state === "done") return chip("good", "check", words.states.done);
  if (state === "proposed") return chip("info", "clock", words.states.proposed);
  if (state === "ready") return chip("warn", "next", words.states.ready);
  if (state !== "waiting" && state !== "draft") return chip("bad", "cross", words.states[state]);
  return state === "waiting" && (signedByMe || withdrawnByMe) ? chip("info", "clock", words.states.waiting) : chip("warn", "pen", words.states.unsigned);
}

/** A paper's sentences, with the members' names where they are known. A name that has been corrected would pass for the old one. */
function describe({ says, state = "", actions = [] }, known = {}) {
  const names = state === "done" && actions.some(({ kind }) => kind === "rename_account") ? {} : known;
  const phrase = ({ text, account, amount, date }) => (account ? who(account, names) : amount ? money(amount) : date ? day(date) : text);
  return says.map((phrases) => phrases.map(phrase).join("").replace(/^./, (first) => first.toUpperCase()));
}

/** Asks the committee whose accounts a paper names. A steward can still sign if it does not say: namesakes are looked for again then. */
const review = (id) => call("review", { id }).catch(() => ({ names: {}, unchecked: true }));

export const order = (id, signal) => ({ title: words.title, tab: "orders", body: body(id, signal) });

async function body(id, signal) {
  const isThis = (candidate) => candidate.id === id;
  const papers = await watch(signal, isThis);
  const paper = papers.find(isThis);
  if (!paper) throw { code: "no_order" };
  const [{ names, namesakes, warnings = [], unchecked }, tables] = await Promise.all([review(id), call("details", { id })]);
  const subject = paper.opened?.length === 1 ? paper.opened[0] : paper.actions.flatMap(({ account, to }) => [account, to]).find((account) => names[account]);
  const summary = h("section.card.stack", {},
    h("div", {}, stateChip(paper)),
    describe(paper, names).map((sentence) => h("h2", {}, sentence)),
    h("p.small.soft", {}, origin(paper)),
    describe({ says: warnings }, names).map((warning) => notice("warn", warning)),
    unchecked && !session.clerk && (isOpen(paper) || paper.state === "draft") && notice("warn", words.unchecked),
    paper.partDone > 0 && notice("warn", words.partDone(paper.partDone, paper.actions.length, paper.stands)),
    namesakes && notice("warn", words.namesakes(namesakes.length, namesakes.slice(0, 5).map(({ name, account }) => `${name} (${account})`).join("; "))),
    paper.state === "doubted" ? notice("bad", words.doubted) : paper.lost && paper.state !== "done" && !session.clerk && notice("bad", words.lost),
    paper.numbersAsOf > 0 && (isOpen(paper) || ["draft", "withdrawn"].includes(paper.state)) && notice("warn", words.numbersAsOf(moment(paper.numbersAsOf))),
    paper.doneBefore && notice("warn", words.doneBefore),
    paper.repeated && notice("info", words.repeated),
    paper.chosenAgain && notice("warn", words.chosenAgain),
    paper.refusal && notice("bad", words.refusedBecause(paper.refusal)),
    paper.state === "stopped" && notice("warn", words.stopped),
    (isOpen(paper) || ["draft", "withdrawn"].includes(paper.state)) && [h("p.small.soft", {}, words.validUntil(moment(paper.expires))), nextStep(paper, namesakes)],
    subject && !session.clerk && h("p", {}, accountLink(subject, words.seeAccount)),
  );
  return h("div.columns", {},
    h("div.stack.signed", {}, summary, (paper.state === "done" || paper.partDone > 0 || paper.opened?.length > 0) && paper.invites && (await invitation(paper)), details(tables, paper, names)),
    h("div.stack", {}, !session.clerk && signatures(paper), paper.kept && discard(paper)),
  );
}

const step = (label, method, id, style = "", more = {}) => action(label, async () => {
  acting = true;
  try {
    await call(method, { id, ...more }).catch(async (error) => {
      // The screen of an order that the ledger has refused gives the reason itself.
      const papers = error.code === "unavailable" ? [] : await call("papers").catch(() => []);
      if (!papers.some((paper) => paper.id === id && paper.state === "refused")) throw error;
    });
    await refreshSession().catch(() => {}); // the order may have removed this steward
    go(`order/${id}`);
  } finally {
    acting = false;
    shown = undefined; // so that the reason for a refusal stays on the screen
  }
}, style);

function nextStep({ id, state, missing, signedByMe, withdrawnByMe, unsent, awaited, invites, bylaws, declinedBy = [] }, namesakes) {
  const approve = (label, ...others) => h("div.buttons", {}, step(label, "approve", id, ".primary", { namesakes }), others);
  if (withdrawnByMe) return notice("info", words.youWithdrew, bylaws.stewards.length - declinedBy.length >= bylaws.threshold ? words.othersMay : words.tooFewLeft);
  if (missing === 0) return approve(words.submit);
  if (state === "draft") return approve(session.clerk || (missing === 1 && !signedByMe && !awaited) ? words.signAndSubmit : words.propose);
  if (!signedByMe || unsent) return approve(words.approve, !signedByMe && state === "waiting" && step(words.decline, "withdraw", id));
  return notice("info", awaited?.length === missing ? words.countersign(awaited.join(", ")) : words.lacks(missing), invites && words.comeBack);
}

const saveFile = (id, style) =>
  action(words.save, async () => download(`order-${id.slice(0, 8)}.json`, "application/json", await call("export", { id })), style);

/** Shows every cell of the tables that the protocol makes of an order. A list of limits gains each member's name and present limit. */
function details(tables, { state }, names) {
  const isKey = (text) => /^[0-9a-f]{32,}$/.test(text);
  const show = ({ text = "", account, amount }) => account ?? (amount ? money(amount) : isKey(text) ? h("span.code.small.key", {}, text) : text);
  return tables.map(({ columns, rows }) => {
    const member = ([{ account }]) => names[account];
    const ofMembers = rows[0][0].account !== undefined;
    const shown = columns.map((heading, i) => [heading, (row) => show(row[i]), rows[0][i].amount ? ".number" : ""]);
    // Beside a list of new members, their keys would leave room for few of them on a screen.
    const keys = rows.length > 1 && columns.includes("Joins with") ? shown.splice(columns.indexOf("Public key"), 1) : [];
    return [
      keys.length > 0 && h("details", {}, h("summary", {}, words.showKeys), table([shown[0], ...keys], rows)),
      table([
        ofMembers && [t.name, (row) => accountLink(row[0].account, member(row)?.name)],
        ...shown,
        ofMembers && state !== "done" && [t.limits.was, (row) => (member(row) ? money(member(row).limit) : t.none), ".number"],
      ].filter(Boolean), rows),
    ];
  });
}

function signatures(paper) {
  const { id, signedBy, canWithdraw, bylaws, awaited = [], declinedBy = [] } = paper;
  const unsigned = (name) => (declinedBy.includes(name) ? chip("bad", "cross", words.states.declined) : chip("info", "clock", words.notSigned));
  const state = (name) => (signedBy.includes(name) ? chip("good", "check", words.signed) : unsigned(name));
  return section(words.signatures,
    facts(...bylaws.stewards.map(({ name }) => [name, state(name)]), ...awaited.map((name) => [words.newSteward(name), state()])),
    h("p.small.soft", {}, words.signedOf(signedBy.length, bylaws.threshold)),
    canWithdraw && step(words.withdraw, "withdraw", id),
    isOpen(paper) && [
      h("p.small.soft", {}, words.offline),
      h("div.buttons", {}, saveFile(id, ""), openFile()),
    ],
  );
}

/** Offers to forget a draft, or the means to make an order's invitations. */
function discard({ id, invites, removable }) {
  const remove = async () => {
    await call("discard", { id });
    go("orders");
  };
  return removable && h("section.stack.tight", {},
    action(words.discard, remove),
    invites && h("p.small.soft", {}, words.discardInvites),
  );
}

async function invitation({ id, key }) {
  if (!key) {
    const save = async () => download("invitations.csv", "text/csv", await call("invitations", { id, link: invitationLink }));
    return h("section.card.stack", {}, h("p", {}, words.invitationsAbout), h("div.buttons", {}, action(words.invitations, save, ".primary")));
  }
  if (await call("isVoid", { key })) {
    return notice("warn", words.invitationVoid);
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
