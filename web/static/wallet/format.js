// Amounts and dates as the member reads them.

import { formats } from "../common/locale.js";
import { language } from "./language.js";

const { money, percent, dates } = formats(language);
export { money, percent };

export const dayMs = 24 * 60 * 60 * 1000;

/** Amounts are typed with a point or a comma, whichever the language writes. */
export const decimalMark = money(0).includes(",") ? "," : ".";

/** An amount as it would be typed. */
export const typed = (minor) => (minor / 100).toFixed(2).replace(".", decimalMark);

/** When a day starts here: 0 is today, and -1 yesterday. */
export const midnight = (days) => new Date().setHours(24 * days, 0, 0, 0);

export const day = dates({ weekday: "long", day: "numeric", month: "long" });
export const time = dates({ hour: "numeric", minute: "2-digit" });
export const moment = dates({ day: "numeric", month: "short", hour: "numeric", minute: "2-digit" });

const date = dates({ day: "numeric", month: "short" });

export const fullDate = dates({ day: "numeric", month: "short", year: "numeric" });

const withYear = (format) => (ms) => (new Date(ms).getFullYear() === new Date().getFullYear() ? format(ms) : fullDate(ms));

/** Like `moment` and `day`, for what may have been in another year. */
export const [dated, heading] = [moment, day].map(withYear);

/** The time of day for today, and otherwise the date. */
export const briefly = (ms) => (date(ms) === date(Date.now()) ? time(ms) : date(ms));

/** A deadline, with its time of day once it is near. */
export const deadline = (ms) => (Math.abs(ms - Date.now()) < 2 * dayMs ? moment(ms) : day(ms));
