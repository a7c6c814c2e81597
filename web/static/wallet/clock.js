// With a date that is far out, the browser refuses every node's certificate, and the site's. A page is not told why
// a request failed, so that looks just like having no signal.

import { dayMs, fullDate } from "./format.js";
import { t } from "./language.js";
import { state } from "./state.js";

/** A node's certificate may be only hours old, and is renewed weeks before it ends. */
const [mostBehindMs, mostAheadMs] = [dayMs, 7 * dayMs];

/**
 * Advice to check the date, if that may be why the cooperative cannot be reached: the phone has a network,
 * and its date is not near the last that the cooperative gave.
 * @returns {string | false}
 */
export function dateAdvice() {
  const ahead = Date.now() - (state.funds?.time ?? -Infinity);
  return navigator.onLine && (ahead < -mostBehindMs || ahead > mostAheadMs) && t.problems.checkDate(fullDate(Date.now()));
}
