Status: fixed

Found by: a model that tested the core.

# 2629: A restored phone whose payment waits is told to sync again for ever

A phone paid, was put back to a snapshot, and gave its grant back. The payment then waited for credit. Every sync of the phone got `stale_request`, and it never learnt that it was a copy.

**Cause.** The ledger refuses a request whose log lacks a waiting entry, but its answer shows only the confirmed ones.

**Fix.** The answer also has the highest request that the ledger has seen. If that is below the refused one, the log must have lacked an entry. The device then stops as a copy, unless it has itself paid since it asked. That needs no new rules.

**Cost.** A copy advises its member to retire it. If she does so before the payment is confirmed, that then needs `device honour`, as any spend does that waits at a retired device.
Having `retire_copy` honour it would let a thief's key draw a grant that was given back, in spite of a later report.

**Tests.** `TestARestoredDeviceLearnsThatItIsACopyFromAPaymentThatWaits` and `TestADeviceIsNoCopyIfItHasItselfPaidSinceItsOffer`.
