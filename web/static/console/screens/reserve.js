// What lost devices hold, what the reserve has advanced for them, and its limit.

import { call } from "../../common/core.js";
import { h } from "../../common/dom.js";
import { section } from "../../common/widgets.js";
import { count, money, reserveNumber } from "../format.js";
import { accountsTable, amountForm, limitAndRest, results, tiles } from "../parts.js";
import { t } from "../strings.js";

const words = t.reserve;

/**
 * The reserve's limit, as the stewards set it.
 * @param {{reserve_limit: number, reserve_beyond_limit?: number}} totals
 */
export const reserveLimit = (totals) => totals.reserve_limit - (totals.reserve_beyond_limit ?? 0);

export const reserve = () => ({ title: t.menu.reserve, tab: "reserve", body: body() });

async function body() {
  const [totals, accounts] = await Promise.all([call("overview"), results({ only: "held" }, accountsTable, words.noAccounts)]);
  return [
    h("p", {}, words.about),
    tiles(
      [t.held, money(totals.held), t.overview.holds(count(totals.holds))],
      [t.advanced, money(totals.advanced)],
      [words.limit, ...limitAndRest(totals.reserve_limit, totals.reserve_beyond_limit)],
      [t.free, money(totals.reserve_free)],
    ),
    totals.reserve_limit > 0 && meter(totals.advanced / totals.reserve_limit),
    section(words.fund, h("div.card.stack.narrow", {},
      h("p.small.soft", {}, words.risk),
      amountForm({ kind: "set_limit", account: reserveNumber }, words.newLimit, t.review, reserveLimit(totals)),
    )),
    section(words.accounts, accounts),
  ];
}

function meter(share) {
  const filled = h("div");
  filled.style.width = `${100 * share}%`;
  return h("div.stack.tight", {}, h("div.meter", {}, filled), h("p.small.soft", {}, words.used(count(100 * share))));
}
