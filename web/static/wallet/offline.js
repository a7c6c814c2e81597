// Asks the browser to keep the app and its data, and tells the screens what it answered.

import { ownScripts } from "../common/core.js";
import { onChange, state, update } from "./state.js";

const firstRetryMs = 5 * 1000;
const longestRetryMs = 60 * 1000;
const lookAgainMs = 10 * 60 * 1000;

let registration;

const after = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Tries until the device has a whole copy of the app. A first copy that fails leaves nothing behind, and no browser tries it again. */
export async function keepOffline() {
  askToKeepData();
  addEventListener("appinstalled", askToKeepData); // browsers are more willing once it is installed
  if (!navigator.serviceWorker?.controller) update({ worksOffline: false });
  if (!navigator.serviceWorker) return;
  onChange(fetchIfOutdated);
  for (let restMs = firstRetryMs; ; restMs = Math.min(2 * restMs, longestRetryMs)) {
    await register().catch(() => {}); // there may be no signal
    const kept = isKept().then((worksOffline) => (update({ worksOffline }), worksOffline));
    const rested = after(restMs);
    if (await Promise.race([kept, rested])) return;
    await rested;
    if (state.worksOffline) return;
    update({ worksOffline: false });
    if (registration?.active) registration.update().catch(() => {}); // the site may no longer have the files that are missing
  }
}

const look = () => update({ updateReady: Boolean(registration.waiting && registration.active) });
const watch = () => registration.installing?.addEventListener("statechange", look);

async function register() {
  registration = await navigator.serviceWorker.register(ownScripts.createScriptURL("../sw.js"));
  registration.addEventListener("updatefound", watch);
  watch();
  look();
}

/** Waits for a service worker, which first fetches any file that it has lost. */
async function isKept() {
  const { active } = await navigator.serviceWorker.ready;
  const { port1, port2 } = new MessageChannel();
  active.postMessage("is it kept", [port2]);
  return new Promise((resolve) => (port1.onmessage = ({ data }) => resolve(data)));
}

let fetched = -Infinity;

/** A till may stay open for weeks, and a browser looks for a new release only when a page is opened. */
function fetchIfOutdated() {
  const outdated = state.outdated || [state.syncError, state.stopped].includes("newer_version");
  if (!outdated || !registration || state.updateReady || performance.now() - fetched < lookAgainMs) return;
  fetched = performance.now();
  registration.update().catch(() => {}); // there may be no signal
}

export async function askToKeepData() {
  update({ storageAtRisk: !(await navigator.storage?.persist?.()) });
}

export function useUpdate() {
  if (!registration.waiting) return location.reload(); // another tab has already switched
  navigator.serviceWorker.addEventListener("controllerchange", () => location.reload());
  registration.waiting.postMessage("take over");
}
