// Checking a member's proof of one payment. It takes no key, so it is offered before signing in too.

import { call } from "../../common/core.js";
import { fill, h } from "../../common/dom.js";
import { facts, field, form, notice } from "../../common/widgets.js";
import { accountName, day, explain, money, time } from "../format.js";
import { fileButton } from "../parts.js";
import { t } from "../strings.js";

const words = t.paymentProof;

/** @param {number} ms */
const exactly = (ms) => `${day(ms)}, ${time(ms)}`;

/** Elsewhere these codes are about orders. */
const refusals = { bad_proof: "forged_proof", wrong_ledger: "foreign_proof" };

function proofChecker() {
  const verdict = h("div.stack.maybe-empty", { "aria-live": "polite" });
  /** @param {string} text */
  async function check(text) {
    for (const said of [verdict, ...card.querySelectorAll("[role=alert]")]) fill(said); // of the last proof, however it was given
    const p = await call("checkProof", { text }).catch((error) => Promise.reject({ code: refusals[error.code] ?? error.code, message: error.message }));
    fill(verdict,
      p.loss_since ? notice("warn", words.lossSince) : [notice("good", words.good), p.signers_left && notice("info", words.signersLeft)],
      facts(
        [words.from, accountName(p.from)],
        [words.to, accountName(p.to)],
        [words.amount, money(p.amount)],
        p.ref && [words.reference, h("bdi", {}, p.ref)],
        p.refund && [words.refundOf, `${p.refund.device}:${p.refund.seq}`],
        [words.number, `${p.device}:${p.seq}`],
        [words.confirmed, exactly(p.confirmed)],
        [words.made, exactly(p.made)],
      ),
    );
  }
  const fields = [field("text", words.paste, { tag: "textarea", rows: 2, required: true, spellcheck: "false" })];
  const card = h("div.card.stack", {},
    h("p.small.soft", {}, words.about),
    fileButton(words.choose, "list", check),
    form({ fields, label: words.checkText, style: "", explain, submit: (/** @type {{text: string}} */ { text }) => check(text) }),
    verdict,
  );
  return card;
}

/** A button that gives way to the checker. */
export function proofButton() {
  function open() {
    const checker = proofChecker();
    button.replaceWith(checker);
    checker.querySelector("input").focus();
  }
  const button = h("button.button", { onclick: open }, words.title);
  return button;
}
