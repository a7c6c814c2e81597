// The first screen: whether the ledger is sound, and what needs a steward.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { list, notice, row, section } from "../../common/widgets.js";
import { count, moment, money } from "../format.js";
import { live, syncChart, verdict } from "../health.js";
import { empty, tiles } from "../parts.js";
import { session } from "../shell.js";
import { t } from "../strings.js";
import { isOpen } from "./orders.js";
import { reserveLimit } from "./reserve.js";

export const overview = (_, signal) => ({ title: t.menu.overview, tab: "overview", body: body(signal) });

async function body(signal) {
  const [totals, papers] = await Promise.all([call("overview"), call("papers")]);
  const words = t.overview;
  return [
    totals.sum === 0
      ? notice("good", words.balanced(money(totals.sum), money(totals.credit)))
      : notice("bad", words.unbalanced(money(totals.sum))),
    tiles(
      [words.members, count(totals.accounts), words.devices(count(totals.devices))],
      [words.payments, count(totals.spends), words.confirmed],
      [t.onDevices, money(totals.escrow), words.ofLimits(money(totals.limits - (totals.beyond_limits ?? 0)))],
      [t.held, money(totals.held), words.holds(count(totals.holds))],
      [t.advanced, money(totals.advanced), words.ofReserve(money(reserveLimit(totals)))],
    ),
    h("div.columns", {},
      live(signal, (health) => [syncChart(health), verdict(health)]),
      section(words.attention, attention(totals, papers)),
    ),
    h("p.small.soft", {}, words.asOf(moment(totals.time), count(totals.height))),
  ];
}

function attention(totals, papers) {
  const waiting = papers.filter((paper) => isOpen(paper) && !paper.withdrawnByMe).length;
  const item = (address, picture, title) => row({ address, badge: icon(picture), title });
  const items = [
    session.bylaws.rules < session.newest_rules && item("bylaws", "shield", t.overview.oldRules(session.bylaws.rules, session.newest_rules)),
    waiting > 0 && item("orders", "pen", t.overview.ordersWaiting(count(waiting))),
    (totals.rows_awaited > 0 || totals.moving_in > 0 && !totals.rows_to_settle) && item("import", "list", t.overview.movingIn),
    totals.barred > 0 && item("cheating", "shield", t.overview.barred(count(totals.barred))),
    reserveLimit(totals) === 0 && item("reserve", "clock", t.overview.noReserve),
    reserveLimit(totals) > 0 && totals.held - totals.advanced > totals.reserve_free && item("reserve", "clock", t.overview.reserveLow),
  ];
  return items.some(Boolean) ? list(items) : empty(t.overview.allWell);
}
