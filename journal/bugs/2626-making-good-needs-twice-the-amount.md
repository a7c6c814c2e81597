Status: fixed

Found by: a model that tested the core.

# 2626: `make-good --from` needs twice the amount

A spend of 100.00 waited, and its payer had 150.00 free. Making it good from the payer failed with `no_funds`.

**Cause.** The ledger first took off the credit that it withholds for that very spend.

**Fix.** Under version 3 of the rules, the credit that is withheld for a device's waiting spends can make them good. By itself that would have moved the fault, since the spend would then need its amount again before the device's log could go on.
So a spend now needs no credit for what its own account has made good, which comes back as the spend is confirmed. A barred device's still does, since it may be another sale under the same number.

**Cost.** One look-up for each spend of a device that has had one made good.

**Test.** "The credit that is withheld for waiting spends can make them good", in `internal/ledger/testdata/leavers.txt`.
