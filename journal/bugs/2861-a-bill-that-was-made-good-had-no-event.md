Status: fixed

Found by: a model that tested what a device stores.

# 2861: The upgrade from 2.0.0 confirmed a bill, and told no shop

**How it showed.** Under release 2.0.0, the stewards made good a bill's sale, and the bill stayed `refused`. After the upgrade it was `confirmed`, but its last event was still `bill.refused`.

**Cause.** This build counts such a sale whenever it adds a bill up. But it makes an event only when a row changes, and none had.

**Fix.** The upgrade reviews the bill of each sale that has been made good, in the transaction that rewrites the table. So the event comes once, wherever the upgrade is cut off.

**Cost.** A shop can get `bill.confirmed` for an old order that it has long since settled by hand.

**Test.** `TestABillThatWasMadeGoodUnderTheSecondReleaseHasOneEventWhereverItsUpgradeIsCutOff`, in `member`.
