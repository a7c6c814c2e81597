// Syncs a wallet that is closed or out of view, when the browser says that signal is back. wallet/background.js asks for that.

import { run } from "../static/common/program.js";
import { cacheName, walletOf } from "./release.js";

// The program tells a page of its progress, and there is none.
globalThis.postMessage = () => {};

/** @param {string} name */
async function file(name) {
  const kept = await caches.match(name, { cacheName, ignoreVary: true });
  if (!kept) throw new Error(`${name} is not kept`);
  return kept;
}

/**
 * Starts the wallet as one more tab would, and unless it is locked, syncs it and delivers its parcels. The browser tries again later if this fails.
 * @param {string} profile as in wallet/state.js
 */
async function syncUnseen(profile) {
  const tabs = await clients.matchAll({ type: "window" });
  if (tabs.some((tab) => tab.visibilityState === "visible" && encodeURIComponent(walletOf(tab.url) ?? "") === profile)) return; // it syncs by itself
  /** @type {import("../static/common/program.js").Dispatch} */
  const dispatch = await new Promise((serve, reject) => {
    const fail = (/** @type {string} */ code) => reject(new Error(code));
    run({ argv: ["wallet", profile, ""], code: file("wallet.wasm"), file, serve, fail }).then(() => fail("stopped"), reject);
  });
  const call = async (/** @type {string} */ method) => JSON.parse(await new Promise((answer) => dispatch(method, "{}", undefined, answer)));
  const view = (await call("view")).result;
  if (view?.phase !== "ready") return;
  let { refusal } = await call("sync");
  if (refusal?.error !== "unavailable" && view.carrying.waiting > 0) ({ refusal } = await call("deliverParcels"));
  const otherTabs = new BroadcastChannel(`tallyline/${profile}`);
  otherTabs.postMessage("changed");
  otherTabs.close();
  if (refusal?.error === "unavailable") throw new Error(refusal.message);
}

/** Programs find their host in one global, so a browser's wallets take turns. */
let turn = Promise.resolve();

addEventListener("sync", (event) => {
  const done = turn.then(() => syncUnseen(event.tag));
  turn = done.catch(() => {});
  event.waitUntil(done);
});
