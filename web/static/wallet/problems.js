// The Go program names many refusals, and its own messages are for operators. A member needs
// only the cause and the remedy, which many refusals share. The words are under `problems` in each language.

import { dateAdvice } from "./clock.js";
import { t } from "./language.js";

const refusals = {
  expired: ["grant_expired"],
  clock: ["order_expired"],
  paused: ["paused"],
  suspended: ["suspended"],
  closed: ["closed"],
  lost: ["lost"],
  receiveOnly: ["receive_only"],
  copy: ["restored_copy"],
  records: ["stranded", "barred", "rolled_back", "ahead"],
  damaged: ["corrupt_log"],
  outdated: ["newer_version"],

  badAmount: ["bad_amount"],
  tooMuch: ["over_request", "over_refund"],
  badAccount: ["bad_account_number", "unknown_account", "own_account"],
  badText: ["too_large", "malformed"],
  notRequest: ["bad_invoice", "wrong_ledger"],
  notItsRefund: ["not_its_refund"],
  historyLacks: ["history_lacks"],
  alreadyPaid: ["already_paid"],
  theirTerms: ["outside_terms"],
  bounced: ["bounced"],
  badDates: ["bad_schedule"],
  noBill: ["unknown_bill", "bad_cursor"],
  noReceipt: ["no_receipt", "already_confirmed"],
  badPeriod: ["bad_period"],

  notProof: ["not_a_proof"],
  forgedProof: ["forged_proof"],
  foreignProof: ["foreign_proof"],
  notProvable: ["not_provable"],

  badParcel: ["bad_parcel"],
  foreignParcel: ["foreign_parcel"],
  hugeParcel: ["huge_parcel"],
  tooMuchToPack: ["too_much_to_pack"],
  isReply: ["is_a_reply"],
  isParcel: ["is_a_parcel"],
  notYourReply: ["not_yours"],
  falseReply: ["false_reply"],
  bagFull: ["bag_full"],
  parcelLost: ["parcel_lost"],

  notReceipt: ["not_a_receipt", "unreadable_receipt"],
  cheat: ["bad_receipt", "bad_signature", "bad_proof", "receipt_over_grant", "payer_barred", "forked", "bad_tail", "forged", "unknown_device"],
  wrongPayee: ["wrong_payee"],
  repeated: ["already_received"],

  wrongWords: ["bad_recovery_key"],
  oldPaper: ["invitation_void", "not_allowed"],
  isSheet: ["is_sheet"],
  whichDevice: ["not_asked"],
  wrongSheet: ["wrong_sheet"],
  fiveDevices: ["too_many_devices"],
  sheetUsedUp: ["too_many_enrolments"],
  stillArriving: ["receipts_waiting"],
  wrongSecret: ["wrong_secret", "secrets_differ"],
  noPasskey: ["no_passkey"],
  tooOften: ["too_many_tries", "too_many_orders"],

  unreachable: ["unavailable", "busy", "over_budget"],
  notSaved: ["not_saved"],
  storageFailed: ["maybe_saved", "storage_failed"],
  noCode: ["no_code"],
};

/** Why a receipt is kept but not called good, where there is more to say than its sales.Doubt does. */
const doubts = { payerLost: ["payer_lost"], mustTrust: ["much_unconfirmed"], notWhole: ["needs_payer"], payerMustSync: ["payer_must_sync"], yourTerms: ["outside_terms"], newerReceipt: ["newer_version"], tillDropped: ["stranded"] };

/** Why handing a receipt in has not settled it. */
const waits = { waitsForPayer: ["needs_payer"], waitsForCredit: ["no_credit"], waitsForText: ["too_long", "needs_rest"] };

const nameIn = (table, code) => Object.keys(table).find((name) => table[name].includes(code));

export const problemOf = (code) => nameIn(refusals, code) ?? "other";

/** After these failures, what was asked for may have been saved all the same: the storage failed late, or the program died. */
export const mayBeSaved = (code) => ["maybe_saved", "stopped"].includes(code);

export const doubtOf = ({ doubt, reason }) => (doubt === "maybe_old" ? "maybeRepeated" : (nameIn(doubts, reason) ?? "cannotCheck"));

export const waitOf = (code) => nameIn(waits, code) ?? "waitsForStewards";

/**
 * What is wrong with a sheet's words.
 * @param {string} message of protocol.ParseRecoveryKey
 */
function whichWord(message) {
  const [number, count] = [/word (\d+) /, /this has (\d+)/].map((pattern) => Number(pattern.exec(message)?.[1]));
  const nearlyAll = Math.abs(count - 16) <= 3; // far from that, it is some other code
  return number ? t.problems.wrongWord(number) : nearlyAll ? t.problems.wordCount(count) : t.problems.wrongWords;
}

/** The problems that need a steward quote the code. */
export function explain(code, message = "") {
  if (code === "bad_recovery_key") return whichWord(message);
  const words = t.problems[problemOf(code)];
  if (code === "unavailable" && dateAdvice()) return `${words} ${dateAdvice()}`;
  return typeof words === "function" ? words(code) : words;
}
