Status: fixed

Found by: a model that reviewed the change, with the real programs.

# 1680: An updated till still asked for an update

**How it showed.** A till of release 1.0.0 kept a receipt with a long note as pending, and told its seller to update. Once it was updated and shown the receipt again, it said the same.

**Cause.** What spoke against a receipt was stored when it was first shown, and only the ledger's answer ended it.

**Fix.** A receipt that can now be checked takes the place of the one that could not. It is still not a new payment, and any doubt that it was new stays. One that is not shown again stays pending until the till syncs.

**Tests.** `TestAnUpdatedTillChecksAReceiptThatItCouldOnlyKeep` in `device`.
