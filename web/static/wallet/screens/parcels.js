// Syncing through a neighbour: sending a parcel and opening its reply, and carrying those of others. carrier.js delivers them.

import { call } from "../../common/core.js";
import { download, fill, h } from "../../common/dom.js";
import { icon } from "../../common/icons.js";
import { chip, facts, field, link, list, notice, row, section } from "../../common/widgets.js";
import { chime } from "../chime.js";
import { dated, money } from "../format.js";
import { t } from "../language.js";
import { codeCard, failure, form, verdict } from "../parts.js";
import { explain } from "../problems.js";
import { fileChooser, scanner } from "../scanner.js";
import { go, present } from "../shell.js";
import { change, follow, lastLabel, state } from "../state.js";
import { syncSoon } from "../sync.js";
import { whyStopped } from "./funds.js";
import { lateOrders } from "./regular.js";

/** @typedef {{text?: string, file?: string}} Handed a code's text, or a file's bytes in base64 */
/** @typedef {{id: string, label: string, taken: number, state: "waiting" | "replied" | "undeliverable", why?: string}} Carried */

/** protocol.MaxParcelBytes */
const mostBytes = 192 << 10;

/** @type {Record<Carried["state"], [string, string]>} */
const looks = { replied: ["good", "check"], undeliverable: ["bad", "cross"], waiting: ["warn", "clock"] };

/** Elsewhere these codes are about texts, receipts, signal and the device's own records. */
const refusals = { malformed: "bad_parcel", wrong_ledger: "foreign_parcel", too_large: "huge_parcel", bad_proof: "false_reply", unavailable: "false_reply" };

/** @param {{code: string}} error */
const inParcelWords = ({ code }) => Promise.reject({ code: refusals[code] ?? code });

/** @param {{code: string}} error */
const bagFailure = ({ code }) => failure({ code: code === "corrupt_log" ? "parcel_lost" : code });

/** @type {(file: Blob) => Promise<Handed>} */
const fromFile = async (file) => ({ file: btoa(Array.from(new Uint8Array(await file.arrayBuffer()), (byte) => String.fromCharCode(byte)).join("")) });

/** @param {{label: string}} parcel */
const sender = ({ label }) => h("bdi", { translate: "no" }, label || t.parcels.unnamed);

export function parcelsRow() {
  const { waiting, done } = state.carrying;
  const counts = [waiting > 0 && t.parcels.waiting(waiting), done > 0 && t.parcels.done(done)].filter(Boolean);
  return row({ address: "parcels", badge: icon("parcel"), title: t.parcels.title, detail: counts.join(" · ") || t.parcels.hint });
}

/** The first screen mentions parcels only while they may be of use. */
export const parcelsLink = () => (state.link === "offline" || state.carrying.waiting + state.carrying.done > 0) && list([parcelsRow()]);

const deliveryNotice = () =>
  state.delivering || state.link === "syncing" ? notice("info", t.parcels.delivering)
  : !state.deliveryError || state.link === "offline" ? notice("info", t.parcels.toDeliver)
  : state.deliveryError === "unavailable" ? notice("warn", t.parcels.notDelivered)
  : bagFailure({ code: state.deliveryError });

/** @type {(_: unknown, signal: AbortSignal) => object} */
export function parcels(_, signal) {
  const [status, place] = [h("div", { role: "status" }), h("div.stack.maybe-empty")];
  /** @param {Carried} parcel */
  const parcelRow = (parcel) =>
    row({ address: `carried/${parcel.id}`, badge: icon("parcel"), title: sender(parcel), detail: dated(parcel.taken), end: chip(...looks[parcel.state], t.parcels.states[parcel.state]) });
  /** @param {Carried[]} all */
  function show(all) {
    const focused = document.activeElement.getAttribute("href"); // a delivery must not cost the keyboard its place
    fill(place, all.length > 0 && list(all.sort((a, b) => a.label.localeCompare(b.label)).map(parcelRow)));
    [...place.querySelectorAll("a")].find((anchor) => anchor.getAttribute("href") === focused)?.focus({ preventScroll: true });
  }
  follow(() => call("parcels"), show, signal, (error) => fill(place, bagFailure(error)));
  follow(async () => state.carrying.waiting > 0 && deliveryNotice().textContent, (waits) => fill(status, waits && deliveryNotice()), signal);
  return {
    title: t.parcels.title,
    back: "home",
    body: [
      h("p", {}, t.parcels.what),
      h("div.stack.tight", {}, link("sendParcel", ".primary", icon("out"), t.parcels.send), link("openReply", "", icon("in"), t.parcels.open)),
      section(t.parcels.forOthers, link("takeParcel", "", icon("scan"), t.parcels.take), status, place),
    ],
  };
}

/**
 * The two ways to pass a parcel or a reply on.
 * @param {Handed} handed
 * @param {{ask: string, codeLabel: string, label: string, extension: string}} words
 * @param {AbortSignal} signal
 */
function handOver({ text, file }, { ask, codeLabel, label, extension }, signal) {
  const name = label.match(/[\p{L}\p{M}\p{N}]+/gu)?.join("-") ?? "tallyline"; // a stranger's label must not choose the kind of file
  const save = () => download(`${name}.${extension}`, "application/octet-stream", Uint8Array.from(atob(file), (byte) => byte.charCodeAt(0)));
  return [
    text ? [h("h2.centred", {}, ask), codeCard(text, codeLabel, signal)] : notice("info", t.parcels.tooLong),
    h("button.button", { onclick: save }, icon("download"), t.parcels.save),
  ];
}

export function sendParcel() {
  /** @param {{label: string}} typed */
  async function submit({ label }) {
    const parcel = await change("packParcel", { label }).catch((error) => Promise.reject(error.code === "too_large" ? { code: "too_much_to_pack" } : error));
    localStorage.setItem(lastLabel, label); // every carrier reads it, so it needs no lock
    if (page.body.isConnected) present(packed, { parcel, label });
  }
  const fields = field("label", t.parcels.label, { required: true, value: localStorage.getItem(lastLabel) ?? state.name, hint: t.parcels.labelHint });
  const page = { title: t.parcels.send, back: "parcels", body: form({ fields, label: t.parcels.pack, submit }) };
  return page;
}

/** @type {(made: {parcel: Handed, label: string}, signal: AbortSignal) => object} */
const packed = ({ parcel, label }, signal) => ({
  title: t.parcels.send,
  back: "parcels",
  body: [
    handOver(parcel, { ask: t.parcels.showParcel, codeLabel: t.parcels.parcelCode, label, extension: "parcel" }, signal),
    h("p.small.soft", {}, t.parcels.goOn),
    link("home", ".primary", t.done),
  ],
});

/** @type {(_: unknown, signal: AbortSignal) => object} */
export function openReply(_, signal) {
  /** @param {Handed} reply */
  const open = (reply) => change("openReply", reply).then((outcome) => signal.aborted || present(opened, outcome), inParcelWords);
  return {
    title: t.parcels.open,
    back: "parcels",
    body: [
      scanner({ prompt: t.parcels.replyPrompt, use: (text) => open({ text }), signal }),
      fileChooser({ label: t.parcels.chooseReply, mostBytes, use: (file) => fromFile(file).then(open) }),
    ],
  };
}

/** @param {{asOf: number, next: "" | "release" | "renew" | "overtaken"}} outcome */
function opened({ asOf, next }) {
  const [stopped, late] = [whyStopped(), lateOrders()];
  chime(asOf && !next && !stopped && late.length === 0 ? "good" : "warn"); // both phones face each other, so nobody is watching this one
  return {
    title: t.parcels.open,
    body: [
      h("div", { role: "alert" },
        asOf > 0 && verdict("good", "check", t.parcels.opened, h("p.soft", {}, t.parcels.asOf(dated(asOf)))),
        !asOf && !stopped && verdict("info", "info", t.parcels.noNews, h("p.soft", {}, t.parcels.noNewsWhy)),
        stopped && notice("warn", explain(stopped))),
      next && notice("warn", t.parcels.next[next]),
      late,
      !state.receiveOnly && facts([t.home.balance, money(state.balance)], [t.home.canSpend, money(state.remaining)]),
      link("home", ".primary", t.done),
    ],
  };
}

/** @type {(_: unknown, signal: AbortSignal) => object} */
export function takeParcel(_, signal) {
  const [status, fromFiles] = [h("div", { role: "status" }), new Set()];
  /** @type {(parcel: Handed) => Promise<Carried>} */
  const take = (parcel) => change("takeParcel", parcel).catch(inParcelWords);
  /** @param {Blob} file */
  async function takeFile(file) {
    fromFiles.add((await take(await fromFile(file))).id);
    fill(status, notice("good", t.parcels.takenFiles(fromFiles.size)));
  }
  signal.addEventListener("abort", () => state.carrying.waiting > 0 && syncSoon()); // not before, so that several files go together
  return {
    title: t.parcels.take,
    back: "parcels",
    body: [
      scanner({ prompt: t.parcels.parcelPrompt, use: (text) => take({ text }).then((parcel) => signal.aborted || present(taken, parcel)), signal }),
      fileChooser({ label: t.parcels.chooseParcels, mostBytes, use: takeFile, multiple: true }),
      status,
    ],
  };
}

/** @param {Carried} parcel */
function taken(parcel) {
  chime("good");
  return {
    title: t.parcels.take,
    body: [
      h("div", { role: "alert" }, verdict("good", "check", t.parcels.taken, h("p", {}, sender(parcel)))),
      parcel.state === "waiting" && notice("info", t.parcels.toDeliver),
      h("button.button.primary", { onclick: () => go("takeParcel") }, t.parcels.takeAnother),
      link("parcels", ".plain", t.done),
    ],
  };
}

/** @type {(id: string, signal: AbortSignal) => object} */
export function carried(id, signal) {
  const place = h("div.stack");
  /** @type {(label: string, style: string) => HTMLElement} */
  const remove = (label, style) => form({ label, style, submit: () => change("removeParcel", { id }).then(() => signal.aborted || go("parcels")) });
  /** @param {Carried | undefined} parcel */
  async function show(parcel) {
    if (!parcel) return go("parcels");
    const words = { ask: t.parcels.showReply, codeLabel: t.parcels.replyCode, label: parcel.label, extension: "reply" };
    const removal = remove(t.parcels.remove, ".plain");
    const body = parcel.state === "waiting" ? [notice("info", t.parcels.toDeliver), removal]
      : parcel.state === "undeliverable" ? [notice("bad", t.parcels.refused(parcel.why)), removal]
      : await call("reply", { id }).then((reply) => [handOver(reply, words, signal), remove(t.parcels.handedBack, ".primary")], (error) => [bagFailure(error), removal]);
    fill(place, list([row({ badge: icon("parcel"), title: sender(parcel), detail: t.parcels.takenOn(dated(parcel.taken)) })]), body);
  }
  follow(async () => (await call("parcels")).find((/** @type {Carried} */ parcel) => parcel.id === id), show, signal, (error) => fill(place, bagFailure(error)));
  return { title: t.parcels.title, back: "parcels", body: place };
}
