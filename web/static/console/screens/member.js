// One account: where its credit is, its devices and history, and the orders that change it.

import { isCapPending, isCapped } from "../../common/cap.js";
import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { chip, field, form, notice, section } from "../../common/widgets.js";
import { explain, moment, money, reserveNumber } from "../format.js";
import { action, amountForm, draft, empty, limitAndRest, statement, table, tiles } from "../parts.js";
import { session } from "../shell.js";
import { t } from "../strings.js";
import { statementForm } from "./books.js";
import { payOut } from "./cooperative.js";
import { reserve } from "./reserve.js";

const words = t.member;

export const member = (account) =>
  account === reserveNumber ? reserve() : { title: `${t.account} ${account}`, tab: "members", body: call("member", { account }).then(body) };

const body = (m) => [
  h("h2.member-name", {}, m.name),
  m.member_no && h("p.soft", {}, t.oldNumber(m.member_no)),
  m.suspended && notice("bad", m.closed ? words.closed : words.suspended),
  m.dues_owed > m.free && notice("warn", words.arrears),
  m.paused && notice("warn", words.paused),
  m.set_limit < m.limit && !m.closed && notice("info", words.lowered(money(m.limit - m.set_limit))),
  tiles(
    [t.balance, money(m.balance), m.advanced > 0 && `${t.advanced} ${money(m.advanced)}`],
    [t.limit, ...limitAndRest(m.limit, m.limit - m.set_limit)],
    [t.onDevices, money(m.escrow), m.held > 0 && `${t.held} ${money(m.held)}`],
    [t.free, money(m.free), m.dues_owed > 0 && `${t.duesOwed} ${money(m.dues_owed)}`],
  ),
  h("div.columns", {},
    h("div.stack", {}, section(words.devices, devices(m)), section(words.history, statement(m), statementForm(m.account))),
    h("div.stack", {}, section(words.change, changes(m)), m.closed && m.balance > 0 && payOut(m.account)),
  ),
];

function grant(device, now) {
  if (device.escrow === 0) return words.noGrant;
  if (!device.held) return words.live(moment(device.expires));
  if (device.claimable > now) return words.heldUntil(moment(device.expires), moment(device.claimable));
  return words.heldClaimable(moment(device.expires));
}

function devices({ account, devices, time }) {
  if (devices.length === 0) return empty(words.noDevices);
  const name = (d) => [h("strong", {}, d.name || t.device(d.device)), d.name && h("p.small.soft", {}, t.device(d.device))];
  const state = (d) => [
    h("p", {}, grant(d, time)),
    d.want > 0 && !d.lost && h("p.small.soft", {}, words.wants(money(d.want))),
    isCapPending(d) ? notice("warn", words.capPending(money(d.cap), money(d.escrow))) : isCapped(d) && !d.lost && h("p.small.soft", {}, words.capped(money(d.cap))),
    d.given_back > 0 && h("p.small.soft", {}, words.givenBack(money(d.given_back))),
    h("span.chips", {},
      d.main && chip("good", "check", words.main),
      d.receive_only && chip("info", "list", words.staffTill),
      d.lost && chip("info", "cross", words.lost),
      d.owed && chip("warn", "alert", words.owes(money(d.owed))),
      d.heavy && chip("warn", "alert", words.heavy),
      d.barred && [chip("bad", "alert", words.barred), h("a.small", { href: `#proof/${d.device}` }, words.seeProof)],
    ),
  ];
  const order = (label, kind, { device }) => action(label, () => draft({ kind, account, device }), ".plain");
  const orders = (d) => [
    !d.lost && [!d.main && !d.barred && !d.receive_only && order(words.makeMain, "set_main", d), order(words.reportLost, "report_lost", d)],
    d.owed && [
      h("p.small.soft", {}, words.aboutHonour, " ", words.firstWaiting(d.tip + 1)),
      // The steward types the number. Filled in from the page, it would turn a second try into an order for later payments.
      amountForm({ kind: "honour", account, device: d.device }, words.toHonour, words.honour, d.owed,
        field("first", words.firstToHonour, { required: true, inputmode: "numeric" })),
    ],
  ];
  return table([[words.deviceColumn, name], [words.carries, (d) => money(d.escrow), ".number"], [t.state, state], ["", orders]], devices);
}

/** A button or a form for each kind of order that has one in the table of orders, unless it would change nothing. */
function changes(m) {
  const pointless = {
    suspend: m.suspended, reinstate: !m.suspended, resume: !m.paused, dismiss_bookkeeper: !m.bookkeeper,
    close_account: m.closed, set_limit: m.closed, set_advance_cap: m.closed, write_off: !m.closed,
  };
  const present = { set_limit: m.set_limit, set_advance_cap: m.advance_cap, write_off: Math.max(0, m.advanced - m.balance) };
  return session.actions.filter(({ kind, button }) => button && !pointless[kind]).map(({ kind, button, prompt }) => {
    const wish = { kind, account: m.account };
    if (kind === "rename_account") {
      const fields = [field("name", words.newName, { required: true, pattern: ".*\\S.*", value: m.name })];
      return session.bylaws.rules >= 2 && h("div.card", {}, form({ fields, label: button, style: "", explain, submit: (filled) => draft({ ...wish, ...filled }) }));
    }
    const more = kind === "write_off" ? [field("ref", words.writeOffRef, { required: true })] : [];
    return prompt ? h("div.card", {}, amountForm(wish, prompt, button, present[kind] ?? 0, ...more)) : action(button, () => draft(wish));
  });
}
