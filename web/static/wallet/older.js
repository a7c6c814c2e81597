// Fetches the older payments that the wallet lacks. One loop serves all who want them, or each would fetch the same pages.

import { call } from "../common/core.js";
import { change, onChange, refresh, state } from "./state.js";

const retryMs = { first: 2000, longest: 60_000 };

/** Each aborts when its reason to fetch has passed: a screen that shows payments, or a wallet that is left alone. */
const wanted = { onScreen: AbortSignal.abort(), whileIdle: AbortSignal.abort() };
let fetching = false;
let failures = 0;
/** @type {{timer: ReturnType<typeof setTimeout>, synced: object} | undefined} the rest after a failure, which a sync that works cuts short */
let rest;

/**
 * Fetches for as long as a screen is open, also what the wallet comes to lack meanwhile.
 * @param {AbortSignal} signal
 */
export function fetchOlder(signal) {
  wanted.onScreen = signal;
  onChange(() => rest?.synced === state.synced || fetchPages(), signal);
  if (state.historyLacks) fetchPages();
  else fetchNames();
}

/**
 * Fetches unasked, and so with no names and no retry. Each page holds up a sale for a moment, so it stops at the member's next touch.
 * @returns {AbortController} which stops it sooner
 */
export function fetchWhileIdle() {
  const idle = new AbortController();
  for (const kind of ["pointerdown", "keydown"]) addEventListener(kind, () => idle.abort(), { signal: idle.signal });
  wanted.whileIdle = idle.signal;
  fetchPages();
  return idle;
}

async function fetchPages() {
  const isWanted = () => state.historyLacks && !(wanted.onScreen.aborted && wanted.whileIdle.aborted);
  if (fetching || !isWanted()) return;
  clearTimeout(rest?.timer);
  rest = undefined;
  fetching = true;
  let shown = false;
  do {
    shown ||= !wanted.onScreen.aborted; // the last page may have the screen drawn anew
    failures = await change("fillHistory").then(() => 0, () => failures + 1);
  } while (!failures && isWanted());
  fetching = false;
  if (failures) {
    wanted.whileIdle = AbortSignal.abort(); // the next sync tries again
    rest = { timer: setTimeout(fetchPages, Math.min(retryMs.first * 2 ** (failures - 1), retryMs.longest)), synced: state.synced };
  }
  if (shown || !wanted.onScreen.aborted) fetchNames();
}

async function fetchNames() {
  if (state.link === "idle" && (await call("fetchNames").catch(() => false))) await refresh().catch(reportError);
}
