Status: fixed

Found by: a model, in [the review of parcels](../review-of-parcels.md).

# 3751: A step of the delivery showed the carrier who had paid whom

**How it showed.** The step "try" said whether the ledger lacked any of a parcel's receipts, and changed nothing if it did. A carrier could deliver Ada's log, try every other parcel, deliver Ben's log, and try again. A parcel whose answer had changed held a receipt of Ben's. The labels gave the names. By trying a kept parcel every minute, it could also see when a stall's last payer found signal.

**Cause.** The step was there so that most parcels could be handed in side by side.

**Fix.** The step is gone, and every parcel is handed in by itself, in the order of packing. That costs one block for each parcel, as the worst case did before. A lying node also no longer sees later parcels' hand-ins before they are due.

The time that the hand-in takes may still show whether anything was lacking, but only once for a parcel, because the step confirms what it lacks.

**Test.** `TestNoStepTellsACarrierWhetherOneSenderHasPaidAnother`, in `client`.
