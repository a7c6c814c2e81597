// Locks a wallet that has been out of view for a while. It starts afresh, and so forgets the key.

import { refresh, state } from "./state.js";

// A lock keeps whoever holds the phone from paying. It is off until the member
// sets it, since a locked wallet cannot sync. Set it on a phone that others can reach (journal/keys.md).
const lockAfterMs = 2 * 60 * 1000;
const clockSlackMs = 2000;
const lookEveryMs = 5000;

const clocks = () => [Date.now(), performance.now()];

/** @type {number[] | undefined} the clocks when the wallet went out of view, until it comes back */
let left;
let locking = false;

/** The date can be set, and the other clock may stop while the phone sleeps. If they disagree, any time may have passed. */
function awayTooLong() {
  if (!left) return false;
  const [byDate, byTicks] = clocks().map((now, i) => now - left[i]);
  return byTicks >= lockAfterMs || Math.abs(byDate - byTicks) > clockSlackMs;
}

function lockIfSet() {
  if (!locking && state.lock.kind && state.phase !== "locked") {
    locking = true;
    location.reload();
  }
  return locking;
}

/**
 * A browser may hold back a hidden page's timers, so whatever uses the key unasked calls this first.
 * @returns {boolean} whether the wallet is locking
 */
export const lockIfDue = () => locking || (awayTooLong() && lockIfSet());

export function lockWhenLeft() {
  let timer;
  function leave() {
    left ??= clocks();
    timer ??= setInterval(lockIfDue, lookEveryMs);
  }
  if (document.hidden) leave();
  document.addEventListener("visibilitychange", async () => {
    if (document.hidden) return leave();
    const due = awayTooLong();
    clearInterval(timer);
    left = timer = undefined;
    if (!due) return;
    // A tab that was frozen has not heard of a lock that was set meanwhile, so nothing can be pressed until it has looked.
    const focused = /** @type {HTMLElement} */ (document.activeElement);
    document.body.inert = true;
    if (lockIfSet()) return;
    await refresh().catch(() => location.reload());
    document.body.inert = lockIfSet();
    focused?.focus({ preventScroll: true });
  });
}
