Status: fixed

Found by: the model that attacked the undoing of 994's fix, at 5ceb95e7.

# 878: A copy calls a payment refused that the other copy made too

**How it showed.** Two copies of a phone differed at entry 1, and each paid a mill 30.00 as entry 2, in the same second. One synced. The other then said that its entry 2 never reached the mill, whose till had the receipt as confirmed, and 30.00 (2 of 2 on real nodes). The mill is paid once for the two entries. It takes entries that are the same in every byte, and that number must be the last that is confirmed.

**Cause.** A device whose head differs from the ledger's takes its entry at the tip for one that lost its number. But the heads also differ if only an earlier entry does.

**The attempt.** We had `stopAsCopy` refuse only the entries beyond the tip, and ask about the one at it. The test below then passed, but `TestARestoredCopyStopsPaying` and `TestARestoredCopyAsksWhichOfItsPaymentsItsOriginalHandedOver` failed. The usual case, a restored backup whose payment really has lost its number, was no longer told so by the answer that stopped it. That payment stayed saved until a further read. We did not keep it, since it delays a true warning in the usual case to mend a rare one.

**Test.** `TestACopyDoesNotRefuseAPaymentThatTheOtherCopyMadeToo` in `client`.

**Fix.** A copy refuses an entry for good only if it knows that the logs agree up to the one before. It asks about every other by its own hash. Entries beyond the ledger's tip are shown as refused at once, which keeps the early warning, but are asked about until the ledger has an entry with their number. The cost is one read in each sync of a stopped copy.
