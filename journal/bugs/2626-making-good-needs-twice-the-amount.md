Status: open

Found by: a model that tested the core.

# 2626: `make-good --from` needs twice the amount

**How it shows.** A spend of 100.00 waits within a grant that was given back, and its payer has 150.00 free. Making it good from the payer fails with `no_funds`.
With enough credit it works, but the 100.00 is still withheld from new grants until the spend is confirmed or its claim lapses. No money is lost, and `device honour` pays such a spend from the credit that is there.

**Cause.** The ledger first takes off the credit that it withholds for that very spend. A spend that was made good still needs that credit to be confirmed, though it comes straight back.

**What was tried.** The order was allowed to use what is withheld for its device, and a spend then needed no credit for what its own account had made good. A model that tested this showed two worse faults, so it was taken out.

- The ledger knows only the sum of a device's waiting spends, and not their payees. So making one good took the credit of another payee, whose good receipt went unpaid. Allowing only the first waiting spend of a device that is not barred would not do, since a later bar makes that spend need its credit again.
- The spend was still withheld, so the account's other devices were asked to give credit back.

**Test.** `TestTheCreditThatIsWithheldForAWaitingSpendCanMakeItGood`, which is expected to fail.
