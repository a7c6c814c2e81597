// Has the browser sync the wallet when signal returns, even if it is closed by then. Only some browsers can. The other half is web/service/background.js.

import { profile, state } from "./state.js";

/** Asks for that if something is left to do. A wallet with a lock cannot be read without its member. */
export function leaveToBackground() {
  if (state.phase !== "ready" || state.lock.kind || !(state.unconfirmed > 0 || state.carrying.waiting > 0 || state.syncError === "unavailable")) return;
  navigator.serviceWorker?.ready.then((kept) => kept.sync?.register(profile)).catch(() => {}); // the member may have forbidden it
}
