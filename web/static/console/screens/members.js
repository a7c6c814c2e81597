// Finding members, and bringing new ones in.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { field, form, link, notice } from "../../common/widgets.js";
import { count, explain, money } from "../format.js";
import { accountLink, accountsTable, action, draft, fileButton, go, results, table } from "../parts.js";
import { session } from "../shell.js";
import { t } from "../strings.js";
import { clerkTerms } from "./bylaws.js";

export function members(search = "") {
  const text = new URLSearchParams(search).get("find") ?? "";
  function onsubmit(event) {
    event.preventDefault();
    go(`members/${new URLSearchParams({ find: event.target.elements.find.value.trim() })}`);
  }
  const searchForm = h("form.search", { role: "search", onsubmit },
    field("find", t.members.search, { type: "search", value: text }),
    h("button.button", {}, t.members.find),
  );
  return {
    title: t.menu.members, tab: "members",
    tools: [link("limits", "", icon("pen"), t.members.limits), link("import", "", icon("list"), t.members.import), link("invite", ".primary", icon("plus"), t.members.invite)],
    body: results({ text }, accountsTable, t.members.noMatch).then((found) => [searchForm, h("p.small.soft", {}, t.members.searchHint), found]),
  };
}

export const invite = () => ({
  title: t.members.invite, tab: "members",
  tools: session.clerk && link("import", "", icon("list"), t.members.import),
  body: h("div.card.stack.narrow", {},
    h("p", {}, t.invite.about),
    session.clerk && clerkTerms(session.clerk),
    form({
      fields: [
        field("name", t.invite.name, { required: true, pattern: ".*\\S.*" }),
        field("amount", t.limit, { required: true, inputmode: "decimal", hint: t.invite.limitHint }),
      ],
      label: t.review, explain,
      submit: (fields) => draft({ kind: "open_accounts", ...fields }),
    }),
  ),
});

function sameAs({ earlier, proposal, account }) {
  if (earlier) return t.import.onLine(earlier);
  return proposal ? h("a", { href: `#order/${proposal}` }, t.import.inProposal) : accountLink(account, `${t.account} ${account}`);
}

/**
 * Shows the first few lines that may be duplicates, and counts the rest.
 * @param {{line: number, name: string}[]} duplicates
 */
function namesakes(duplicates) {
  const [place, few] = [h("div.stack"), 10];
  const columns = [[t.import.line, (d) => d.line], [t.name, (d) => d.name], [t.import.sameAs, sameAs]];
  return fill(place, table(columns, duplicates.slice(0, few)), duplicates.length > few && [
    h("p", {}, t.import.more(count(duplicates.length - few))),
    h("div.buttons", {}, action(t.import.showAll, () => fill(place, table(columns, duplicates)))),
  ]);
}

/** Offers the two ways on from an import of balances that was cut off. */
async function unfinishedMove() {
  const totals = !session.clerk && await call("overview");
  return totals.rows_awaited > 0 && h("div.card.stack.narrow", {},
    notice("warn", t.import.unfinished(count(totals.rows_awaited), money(totals.moving_in ?? 0))),
    h("p", {}, t.import.undoing),
    h("div.buttons", {}, action(t.import.undo, () => draft({ kind: "undo_move" }))),
  );
}

/**
 * Reads a chosen file with `read`, and asks in `place` for the figures that it must agree with, if it needs any.
 * @param {HTMLElement} place
 * @param {boolean} hasMembers whether the file is a list of members
 * @param {(figures: object) => Promise<unknown>} read
 */
async function withFigures(place, hasMembers, read) {
  fill(place);
  try {
    await read({});
  } catch (error) {
    const needsTotal = error.code === "total_needed";
    if (!needsTotal && error.code !== "members_needed") throw error;
    fill(place, h("div.card.stack.narrow", {},
      needsTotal && notice("warn", explain(error.code, error.message)),
      form({
        fields: [
          hasMembers && field("members", t.import.members, { required: true, inputmode: "numeric", hint: t.import.membersHint }),
          field("total", t.import.total, { required: needsTotal, inputmode: "decimal", hint: t.import.totalHint(needsTotal) }),
          hasMembers && field("credit", t.import.credit, { inputmode: "decimal", hint: t.import.creditHint }),
        ],
        label: t.import.check, submit: read, explain,
      }),
    ));
    place.querySelector("input")?.focus();
  }
}

export function importMembers() {
  const warning = h("div.stack", { "aria-live": "polite" });
  const reference = field("ref", t.import.ref, { hint: t.import.refHint });
  const take = (text) => withFigures(warning, true, (figures) => check(text, figures));
  async function check(text, figures) {
    const file = { text, ...figures, ref: reference.querySelector("input")?.value };
    const review = async () => go(`order/${(await call("import", file)).id}`);
    const { duplicates, unused } = await call("checkImport", file);
    if (!duplicates && !unused) return review();
    fill(warning,
      unused && notice("warn", t.import.unused(unused)),
      duplicates && [
        notice("warn", t.import.duplicates(count(duplicates.length))),
        namesakes(duplicates),
      ],
      h("div.buttons", {}, action(duplicates ? t.import.anyway : t.import.without, review)),
    );
    warning.scrollIntoView({ block: "nearest" });
  }
  const chooser = h("div.card.stack.narrow", {},
    h("p", {}, t.import.about),
    h("pre.notice.info.code", {}, t.import.example),
    !session.clerk && reference,
    fileButton(t.import.choose, "list", take, ".primary"),
    h("p.small.soft", {}, t.import.large),
  );
  return { title: t.members.import, tab: "members", body: unfinishedMove().then((move) => [move, chooser, warning]) };
}

export function limits() {
  const preview = h("div.stack", { "aria-live": "polite" });
  const take = (text) => withFigures(preview, false, (figures) => show({ text, ...figures }));
  async function show(file) {
    const changes = await call("previewLimits", file);
    const review = async () => go(`order/${(await call("draftLimits", file)).id}`);
    fill(preview, h("p", {}, t.limits.changes(count(changes.length))), changes.length > 0 && [
      h("div.buttons", {}, action(t.review, review, ".primary")),
      table([
        [t.name, (c) => accountLink(c.account, c.name || c.account)],
        [t.limits.was, (c) => money(c.was), ".number"],
        [t.limits.becomes, (c) => money(c.limit), ".number"],
        [t.account, (c) => c.account, ".number"],
      ], changes),
    ]);
  }
  return { title: t.members.limits, tab: "members", body: [h("div.card.stack.narrow", {}, h("p", {}, t.limits.about), fileButton(t.import.choose, "list", take)), preview] };
}
