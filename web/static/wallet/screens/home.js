// The first screen: the balance, what this device can pay, what is on its way in, and what is elsewhere.

import { h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { chip, link, list, notice, section } from "../../common/widgets.js";
import { dateAdvice } from "../clock.js";
import { dayMs, deadline, money } from "../format.js";
import { t } from "../language.js";
import { useUpdate } from "../offline.js";
import { badNews, brand, isHarmless, paymentRow } from "../parts.js";
import { explain } from "../problems.js";
import { refresh, state } from "../state.js";
import { sync } from "../sync.js";
import { elsewhere, isLost, lowest, whyStopped } from "./funds.js";
import { installNotice } from "./install.js";
import { parcelsLink } from "./parcels.js";
import { lateOrders } from "./regular.js";

const warnDaysBefore = 4;
/** More payments than these may take several steps to send, which the screen counts down. */
const longLog = 50;
const recountMs = 1000;
const linkLooks = { idle: ["good", "check"], syncing: ["info", "sync"], offline: ["info", "offline"], connecting: ["info", "sync"], busy: ["info", "sync"], slow: ["info", "sync"], behind: ["info", "sync"], lost: ["warn", "alert"], date: ["warn", "clock"], silent: ["warn", "alert"], failed: ["warn", "alert"] };

const daysLeft = () => Math.floor((state.expires - Date.now()) / dayMs);

const doubtsDate = () => ["offline", "silent"].includes(state.link) && dateAdvice();

const isSendingLongLog = () => state.unsent > longLog && ["syncing", "slow", "connecting", "busy"].includes(state.link);

export function home(_, signal) {
  if (isSendingLongLog()) { // a sync brings no view until it ends
    const recount = setInterval(() => refresh().catch(reportError), recountMs);
    signal.addEventListener("abort", () => clearInterval(recount));
  }
  const recent = state.payments.slice(0, 4).map((payment) => paymentRow(payment));
  return {
    title: state.name || t.appName,
    header: [brand(state.name || t.appName, state.account), syncButton()],
    tab: "home",
    watch: () => [state, daysLeft()],
    body: [
      doubtsDate() && notice("warn", dateAdvice()),
      state.unreadable && notice("bad", state.unreadable === "not_saved" ? t.problems.noRoomToUpdate : explain(state.unreadable)),
      stoppage(),
      state.dropped && link("rejoin", "", t.rejoin.title),
      !isLost() && (state.receiveOnly ? staffPurse() : purse()),
      actions(),
      warnings(),
      parcelsLink(),
      !state.unreadable && section(t.home.recent, recent.length ? list(recent) : h("p.card.soft", {}, t.history.empty)),
    ],
  };
}

function actions() {
  const getPaid = (style) => link("getPaid", style, icon("in"), t.home.getPaid);
  if (state.receiveOnly) return h("div.actions", {}, getPaid(".primary"));
  return h("div.pair.actions", {}, link("pay", ".primary", icon("out"), t.home.pay), getPaid(""));
}

/** @returns {string} a key of `linkLooks` */
function linkToShow() {
  if (doubtsDate()) return "date";
  if (state.link !== "idle") return state.link;
  return isLost() ? "lost" : state.synced.gaveWay ? "busy" : state.historyBehind || state.historyLacksNews ? "behind" : "idle";
}

function syncButton() {
  const link = linkToShow();
  const label = t.link[link];
  const props = { id: "sync", "aria-label": t.home.syncNow(label), onclick: () => sync({ handIn: true }) };
  return h("button.button.plain.sync", props, chip(...linkLooks[link], label));
}

/** A till for staff shows no more of the account than its sales. */
const staffPurse = () => h("section.purse", {}, h("p", {}, t.home.receiveOnly), h("a.spread", { href: "#takings" }, t.takings.title, icon("next")));

function purse() {
  const line = (label, amount, sign) => amount > 0 && h("div.spread", {}, h("dt", {}, label), h("dd.figure", {}, money(amount, sign)));
  const { others, free, held } = elsewhere();
  const lines = [
    line(t.funds.advanced, state.funds?.advanced),
    line(t.funds.dues, state.funds?.dues_owed),
    line(t.home.arriving, state.arriving, "+"),
    line(t.funds.shares.others, others),
    line(t.funds.shares.free, free),
    line(t.funds.shares.held, held),
  ];
  return h("section.purse", {},
    h("h2", {}, t.home.balance),
    h("p.figure", {}, h("span", { id: "balance" }, state.funds ? money(state.balance) : "…"), h("small", {}, t.unit)),
    state.funds?.set_limit > 0 && h("p.small", {}, t.home.downTo(money(-state.funds.set_limit))),
    h("div.can-pay", {},
      h("h2", {}, t.home.canSpend),
      h("p.figure", { id: "remaining" }, money(state.remaining)),
      state.remaining > 0 && h("p.small", {}, t.home[state.worksOffline ? "until" : "untilWithSignal"](deadline(state.expires))),
      h("p.small", {}, whyNoMore()),
    ),
    lines.some(Boolean) && h("dl.small", {}, lines),
    h("a.spread", { href: "#funds" }, t.home.seeAll, icon("next")),
  );
}

/** Where there is a warning, that says it. */
function whyNoMore() {
  if (stoppage()) return undefined;
  if (state.funds && state.balance <= lowest()) return t.home.atLimit(money(lowest()));
  if (state.remaining > 0 || state.want === 0) return undefined;
  const { others, free, held } = elsewhere();
  if (free || state.unconfirmed || others + held === 0) return t.home.notSynced;
  return others > 0 ? t.home.elsewhere : t.home.allTiedUp;
}

/** Why the device cannot pay, or gets no more. It goes above the figures, where the smallest screen shows it. */
function stoppage() {
  const code = whyStopped() || (state.link === "failed" && state.syncError) || (state.expired && "grant_expired");
  if (code === "unknown_device") return notice("warn", t.problems.records(code)); // it is this device that is unknown, and no payer's
  return code && notice("warn", code === "newer_version" ? t.news.outdated : explain(code));
}

function warnings() {
  const newlyTied = !isLost() && state.tiedUp.amount > 0 && state.tiedUp.from > state.funds.time;
  const expiring = state.remaining > 0 && daysLeft() < warnDaysBefore;
  const owed = state.funds?.devices.reduce((sum, device) => sum + (device.owed ?? 0), 0);
  const newsCanWait = state.notices.every(isHarmless);
  return [
    isSendingLongLog() && h("p.card.soft", { id: "unsent" }, t.home.unsent(state.unsent)),
    !newsCanWait && badNews(),
    lateOrders(),
    (state.mayHaveExpired || state.clockSlow) && notice("warn", t.problems.clock),
    expiring && notice("warn", t.problems.expiring(daysLeft())),
    owed > 0 && !isLost() && notice("warn", t.problems.owed(money(owed))),
    newlyTied && notice("info", t.problems.tiedUp(money(state.tiedUp.amount)), " ", h("a", { href: "#funds" }, t.funds.link)),
    state.worksOffline === false && notice("warn", t.problems.notKept),
    newsCanWait && badNews(),
    installNotice(),
    state.updateReady && notice("info", t.news.update, " ", h("button", { onclick: useUpdate }, t.news.updateNow)),
    state.outdated && !state.updateReady && !stoppage() && notice("info", t.news.outdated),
  ];
}
