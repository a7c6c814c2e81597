// Sharing the proof of one payment, and checking anybody's.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { facts, link, notice } from "../../common/widgets.js";
import { fullDate, money, time } from "../format.js";
import { t } from "../language.js";
import { codeCard, copyButton, failure, knownName, nameOf, purpose, verdict } from "../parts.js";
import { fileChooser, scanner } from "../scanner.js";
import { present } from "../shell.js";
import { state } from "../state.js";

/** protocol.MaxProofBytes. The program refuses a longer text, so no more of a file is read than shows that. */
const mostBytes = 8 << 20;

/**
 * @typedef {object} Proven as protocol.Proven has it
 * @property {string} from
 * @property {string} to
 * @property {number} amount
 * @property {number} device
 * @property {number} seq
 * @property {string} [ref]
 * @property {{device: number, seq: number}} [refund]
 * @property {number} confirmed
 * @property {number} made
 * @property {boolean} [signers_left]
 * @property {boolean} [loss_since]
 */

/**
 * @param {string} number the payment's
 * @param {AbortSignal} signal
 */
export function prove(number, signal) {
  const place = h("div.stack", {});
  /** @param {{text: string, fits: boolean}} proof */
  const show = ({ text, fits }) => fill(place,
    fits ? codeCard(text, t.proof.label, signal) : [notice("info", t.proof.tooLong), copyButton(text, t.code.copy, "")],
    h("button.button.primary", { onclick: () => download(`payment-${number.replace(":", "-")}.proof`, "application/octet-stream", `${text}\n`) }, icon("download"), t.proof.save),
  );
  function ask() {
    fill(place, h("p.soft", { role: "status" }, t.proof.asking));
    call("prove", { id: number }).then(show, (error) => fill(place, h("div", { role: "alert" }, failure(error)), h("button.button", { onclick: ask }, t.proof.again)));
  }
  ask();
  return { title: t.proof.title, back: "history", body: [h("p", {}, t.proof.what), place] };
}

const checkingFrom = () => (state.phase === "ready" ? "history" : "home");

/**
 * @param {unknown} _
 * @param {AbortSignal} signal
 */
export function checkProof(_, signal) {
  /** @param {string} text */
  async function use(text) {
    const proven = await call("checkProof", { text }).catch((error) => Promise.reject({ code: refusals[error.code] ?? error.code }));
    if (!signal.aborted) present(checked, proven);
  }
  return { title: t.proof.check, back: checkingFrom(), body: [fileChooser({ label: t.proof.choose, mostBytes, use: (file) => file.text().then(use) }), scanner({ prompt: t.proof.prompt, use, signal })] };
}

/** Elsewhere these codes are about receipts and requests. */
const refusals = { bad_proof: "forged_proof", wrong_ledger: "foreign_proof" };

/** @param {number} ms */
const exactly = (ms) => `${fullDate(ms)}, ${time(ms)}`;

/** @param {Proven} p */
function checked(p) {
  // After a loss, a number may be another member's.
  const party = (/** @type {string} */ account) =>
    p.loss_since ? account : account === state.account ? t.proof.yours(account) : knownName(account) ? `${nameOf(account)} (${account})` : account;
  const reference = purpose({ kind: "spend", refund: p.refund, note: p.ref });
  return {
    title: t.proof.check,
    back: checkingFrom(),
    body: [
      p.loss_since ? verdict("warn", "alert", t.proof.inDoubt, h("p.figure", {}, money(p.amount))) : verdict("good", "check", t.proof.good, h("p.figure", {}, money(p.amount))),
      p.loss_since ? notice("warn", t.proof.lossSince) : p.signers_left && notice("info", t.proof.signersLeft),
      facts(
        [t.payment.from, party(p.from)],
        [t.payment.to, party(p.to)],
        reference && [t.reference, reference],
        [t.payment.number, `${p.device}:${p.seq}`],
        [t.proof.confirmed, exactly(p.confirmed)],
        [t.proof.made, exactly(p.made)],
      ),
      h("p.small.soft", {}, t.proof.notNew),
      link(checkingFrom(), ".primary", t.done),
    ],
  };
}
