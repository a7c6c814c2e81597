// Asking the committee whether a typed number has the name that its payer expects. Paying never waits for that.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { field, notice } from "../../common/widgets.js";
import { t } from "../language.js";
import { state } from "../state.js";

/** @param {string} [value] what was typed there before */
export const expectedName = (value) => state.rules >= 2 && field("expected", t.nameCheck.label, { value, hint: t.nameCheck.hint });

/**
 * Shows the committee's answer below the payee's card when it comes. A match takes the card's place, since that says to make sure of the number.
 * @param {HTMLElement} card
 * @param {string} account
 * @param {string} [name]
 */
export function withNameCheck(card, account, name = "") {
  if (!name.trim()) return card;
  const words = t.nameCheck;
  const place = h("div", { role: "status" }, notice("info", words.asking));
  const unchecked = { too_many_checks: words.tooMany, too_large: t.problems.badText, malformed: t.problems.badText };
  /** @param {{code: string}} error */
  const refusal = ({ code }) => (code === "name_differs" ? notice("bad", words.differs(name)) : notice("warn", words.notChecked, " ", unchecked[code] ?? words.needsSignal));
  function match() {
    card.remove();
    return notice("good", words.matches(account, name));
  }
  call("checkPayee", { account, name }).then(match, refusal).then((answer) => fill(place, answer));
  return [card, place];
}
