// A device's daily cap, as protocol.DeviceView has it.

/** @typedef {{cap: number, escrow: number, held: boolean}} Capped */

const noCap = 1e15; // protocol.MaxAmount

/** @param {Capped} device */
export const isCapped = ({ cap }) => cap < noCap;

/**
 * Whether the device can still pay more than its cap, since it has not heard of it.
 * @param {Capped} device
 */
export const isCapPending = ({ cap, escrow, held }) => escrow > cap && !held;
