// Keeps another tab of the wallet, which the phone may have frozen, from holding this one up.

import { onSlowStorage } from "../common/core.js";
import { h } from "../common/dom.js";
import { notice } from "../common/widgets.js";
import { t } from "./language.js";

const triesInSilence = 3;

export function clearWayWhenHeldUp() {
  const advice = h("div.held-up", { role: "status" }, notice("warn", t.problems.otherTab));
  let tries = 0;
  onSlowStorage((slow) => {
    if (!slow || document.hidden) {
      tries = 0;
      return advice.remove();
    }
    navigator.serviceWorker?.getRegistration().then((kept) => kept?.active?.postMessage("clear the way"), reportError);
    if (++tries > triesInSilence) document.body.append(advice);
  });
}
