Status: fixed

Found by: the review of 13a9591, with the soak, seed 7100031.

# 414: A device takes a grant from a committee that it does not know

**How it showed.** `soak --seed 7100031` broke `never_pays_twice`: payees called a device's receipts forged, and it was charged for them.

**Cause.** `Adopt` trusted its caller to have called `Learn` first. The shipped client does, and the lab's replay did not.

**Fix.** `Adopt` takes no grant from a later epoch than the device knows. It keeps the one that it has, and the next sync restates the new one. Refusing the whole answer also ignored news of a rollback, so we dropped that. The lab's replay now learns the handovers, so it still shows the device every stale answer.

**Tests.** `TestAGrantFromAnUnknownCommitteeMakesNoBadReceipts`.

**Cost.** None.

**Second reader.** With the fix taken out, its test failed as stated. `soak --seed 7100031` was run once with the fix, on a busy machine, and kept every promise over 14,551 spends and 6 faults.
