// Delivers the parcels that the wallet carries for neighbours. It does so beside the syncs, so that no payment waits for it.

import { change, state, update } from "./state.js";

let askedAgain = false;

/** Delivers all that wait, together. Any that still wait afterwards are tried again after the next sync. */
export async function deliverParcels() {
  askedAgain = state.delivering;
  if (state.delivering || !(state.carrying?.waiting > 0)) return;
  update({ delivering: true });
  const deliveryError = await change("deliverParcels").then(() => undefined, (error) => error.code);
  update({ delivering: false, deliveryError });
  if (askedAgain && !deliveryError) deliverParcels(); // one may have been taken meanwhile
}
