// What the screens draw. The Go program owns everything about money; this is its latest word
// (wallet.View), beside what only the page knows.

import { call } from "../common/core.js";

/** One browser can hold several wallets, as the demo does: /?wallet=NAME. It is escaped, or a # in it could name another wallet's keyring. */
export const profile = encodeURIComponent(new URLSearchParams(location.search).get("wallet") ?? "main");

/** Where localStorage has the label of the last parcel. */
export const lastLabel = `label/${profile}`;

export const state = {
  link: "idle", // idle, syncing, offline, slow, connecting, busy, silent or failed
  syncError: undefined,
  synced: { began: -1, short: false, gaveWay: false }, // the last sync that worked
  delivering: false, // the parcels that it carries
  deliveryError: undefined,
  storageAtRisk: false,
  installable: false,
  worksOffline: undefined, // until the service worker has said
  updateReady: false,
};

const hourMs = 60 * 60 * 1000;
const changes = new EventTarget();
let expiry;
let erasing; // the records may be gone already, and the page is about to start afresh
let viewsAsked = 0;
let viewShown = 0;
const otherTabs = new BroadcastChannel(`tallyline/${profile}`);
otherTabs.onmessage = ({ data }) => (data === "erased" ? restart() : refresh());

const restart = () => location.replace(location.pathname + location.search);

/** Calls the listener after each change, until the signal, if there is one, aborts. */
export function onChange(listener, signal) {
  changes.addEventListener("change", listener, { signal });
}

export function update(facts) {
  Object.assign(state, facts);
  changes.dispatchEvent(new Event("change"));
}

/**
 * Shows what a change has done before the program's next view says so. Views that are on their way may be from before it, and are dropped.
 * @param {object} facts
 */
export function anticipate(facts) {
  viewShown = ++viewsAsked;
  update(facts);
}

export async function refresh() {
  const number = ++viewsAsked;
  const view = await call("view").catch((error) => erasing || Promise.reject(error));
  if (erasing) return;
  if (number < viewShown) return; // overtaken by a newer one
  viewShown = number;
  update(view);
  // The figure on the screen must not outlive its grant. A timer cannot wait for weeks.
  clearTimeout(expiry);
  if (state.remaining > 0) expiry = setTimeout(refresh, Math.min(state.expires - Date.now() + 50, hourMs));
}

/** A payment that was saved must never be reported as failed because drawing it failed. */
function tellEveryTab() {
  otherTabs.postMessage("changed");
  return refresh().catch(reportError);
}

/** Calls a method that may change the wallet, and then brings every tab up to date. */
export const change = (method, args, beside = undefined) => call(method, args, beside).finally(tellEveryTab);

/**
 * Like `change`, for a step that a customer is waiting for. Its answer is all that the next screen needs, so the state follows later.
 * @type {typeof change}
 */
export const changeAtOnce = (method, args, beside = undefined) => call(method, args, beside).finally(() => void setTimeout(tellEveryTab));

/**
 * Asks the program something, and again after each change in any tab, until the signal aborts. It shows each answer that differs from the last.
 * @template T
 * @param {() => Promise<T>} ask
 * @param {(answer: T) => void} show
 * @param {AbortSignal} signal
 * @param {(error: any) => void} failed without it, the last answer stands
 */
export function follow(ask, show, signal, failed = () => {}) {
  let [asking, stale, shown] = [false, false, ""];
  async function look() {
    stale = true;
    if (asking) return;
    for (asking = true; stale && !signal.aborted; ) {
      stale = false;
      const { answer, error } = await ask().then((answer) => ({ answer, error: undefined }), (error) => ({ answer: undefined, error }));
      const facts = JSON.stringify([answer, error?.code]);
      if (signal.aborted || facts === shown) continue;
      shown = facts;
      if (error) failed(error);
      else show(answer);
    }
    asking = false;
  }
  look();
  onChange(look, signal);
}

export async function startOver() {
  erasing = true;
  await call("startOver").catch((error) => {
    erasing = false;
    throw error;
  });
  localStorage.removeItem(lastLabel);
  otherTabs.postMessage("erased");
  restart();
}
