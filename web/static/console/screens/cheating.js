// Devices that are barred or whose payees wait, and the proofs against the first.

import { call } from "../../common/core.js";
import { download, h } from "../../common/dom.js";
import { chip, facts, notice, section } from "../../common/widgets.js";
import { count, money, who } from "../format.js";
import { accountLink, action, namesOf, results, table } from "../parts.js";
import { t } from "../strings.js";

const words = t.cheating;
const shownEntries = 20;

export const cheating = () => ({
  title: t.menu.cheating, tab: "cheating",
  body: results({ only: "barred" }, barredTable, words.nobody).then((found) => [h("p", {}, words.about), found]),
});

const barredTable = (accounts) =>
  table([
    [words.member, ({ owner }) => accountLink(owner.account, owner.name || owner.account)],
    [t.member.deviceColumn, (d) => [t.device(d.device), h("p.small.soft", {}, d.name)]],
    [words.reason, (d) => [words.reasons[d.barred], d.owed && h("p", {}, t.member.owes(money(d.owed)))]],
    ["", (d) => d.barred && h("a", { href: `#proof/${d.device}` }, t.member.seeProof), ".number"],
  ], accounts.flatMap((owner) => owner.devices.filter((d) => d.barred || d.owed).map((d) => ({ ...d, owner }))));

export const proof = (device) => ({
  title: words.title(device), tab: "cheating",
  body: call("evidence", { device: Number(device) }).then(evidence),
});

async function evidence(found) {
  const logs = found.exhibits.map(({ first, entries }) => entries.map((entry, i) => ({ seq: first + i, ...entry })));
  const names = await namesOf(logs.flat().map((entry) => entry.to));
  const others = (own) => new Map(logs.filter((log) => log !== own).flat().map((entry) => [entry.seq, JSON.stringify(entry)]));
  const save = () => download(`proof-${found.device}.json`, "application/json", JSON.stringify(found, null, 2));
  return [
    h("div.narrow", {}, facts(
      [words.member, accountLink(found.account, found.name || found.account)],
      [words.reason, words.reasons[found.reason]],
      [words.block, count(found.height)],
    )),
    notice("info", words.checked, " ", found.reason === "forked" && words.innocent),
    found.exhibits.map(({ receipt }, i) => section(receipt ? words.receipt : words.sync, entriesTable(logs[i], others(logs[i]), names))),
    h("div.buttons", {}, action(words.save, save)),
  ];
}

/** Shows a log from the first entry that another exhibit contradicts, or else its end. */
function entriesTable(log, others, names) {
  const disputed = (entry) => others.has(entry.seq) && others.get(entry.seq) !== JSON.stringify(entry);
  const first = log.findIndex(disputed);
  return table([
    [words.entry, (entry) => count(entry.seq)],
    [words.says, (entry) => [words.pay(who(entry.to, names)), " ", disputed(entry) && chip("bad", "alert", words.differs)], ".wide"],
    [t.amount, (entry) => money(entry.amount), ".number"],
  ], first < 0 ? log.slice(-shownEntries) : log.slice(first, first + shownEntries), (entry) => (disputed(entry) ? ".disputed" : ""));
}
