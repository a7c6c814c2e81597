// Amounts, dates and refusals as a steward reads them.

import { reserveNumber } from "../common/accounts.js";
import { formats } from "../common/locale.js";
import { language, t } from "./strings.js";

const { money, count, dates } = formats(language);
export { count, money };

export const moment = dates({ day: "numeric", month: "short", hour: "numeric", minute: "2-digit" });
const date = dates({ dateStyle: "medium" });
export const day = (when) => (when ? date(when) : t.never);
const monthAndYear = dates({ month: "long", year: "numeric", timeZone: "UTC" });
export const month = (text) => monthAndYear(new Date(text));
export const time = dates({ timeStyle: "medium" });

export { reserveNumber };
export const accountName = (number) => (number === reserveNumber ? t.theReserve : number);

/**
 * An account's number, after its member's name if that is known.
 * @param {string} number
 * @param {Record<string, {name: string}>} names
 */
export const who = (number, names) => (names[number] ? `${names[number].name} (${number})` : accountName(number));

export const explain = (code, why) => t.refusals[code]?.(why) ?? t.unknownRefusal(code);
