Status: open

Found by: a model that tested the core.

# 2629: A restored phone whose payment waits is told to sync again for ever

A phone paid, was put back to a snapshot, and gave its grant back. The payment then waited for credit. Every sync of the phone got `stale_request`, and it never learnt that it was a copy.

**Cause.** The ledger refuses a request whose log lacks a waiting entry, but its answer shows only the confirmed ones.

**What was tried.** The answer also has the highest request that the ledger has seen. If that is below the refused one, and the device has not paid since, it must be a copy. So the device stopped as one, and advised retiring it.
A model that tested this followed the advice. The waiting payment then needed `device honour`, as any does at a retired device, and its payee went unpaid though the account had the credit. That is worse than a wrong message, so it was taken out.
Having `retire_copy` honour the payment would let a thief's key draw a grant that was given back, in spite of a later report.

The refusal's message now names this cause too, which is no fix. The device learns that it is a copy once the payment is confirmed.

**Test.** `TestARestoredDeviceLearnsThatItIsACopyFromAPaymentThatWaits`, which is expected to fail.
