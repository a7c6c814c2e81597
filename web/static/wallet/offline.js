// Asks the browser to keep the app and its data, and tells the screens what it answered.

import { ownScripts } from "../common/core.js";
import { onChange, state, update } from "./state.js";

const lookAgainMs = 10 * 60 * 1000;

let registration;

export async function keepOffline() {
  askToKeepData();
  addEventListener("appinstalled", askToKeepData); // browsers are more willing once it is installed
  if (!navigator.serviceWorker) return;
  navigator.serviceWorker.ready.then(() => update({ worksOffline: true }));
  try {
    registration = await navigator.serviceWorker.register(ownScripts.createScriptURL("../sw.js"));
  } catch {
    return addEventListener("online", keepOffline, { once: true });
  }
  const look = () => update({ updateReady: Boolean(registration.waiting && registration.active) });
  const watch = () => registration.installing?.addEventListener("statechange", look);
  registration.addEventListener("updatefound", watch);
  watch();
  look();
  onChange(fetchIfOutdated);
}

let fetched = -Infinity;

/** A till may stay open for weeks, and a browser looks for a new release only when a page is opened. */
function fetchIfOutdated() {
  const outdated = state.outdated || [state.syncError, state.stopped].includes("newer_version");
  if (!outdated || state.updateReady || performance.now() - fetched < lookAgainMs) return;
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
