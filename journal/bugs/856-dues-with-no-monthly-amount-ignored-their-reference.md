Status: fixed

Found by: the model that attacked the fixes of 851 to 854, at 306e4c0f.

# 856: dues with no monthly amount ignored their reference

**How it showed.** `levy set --percent 1 --now --ref q`, run again after a later order, put back the old rates with no `repeated`. `--percent 10 --now` under a used reference was carried out, and ended the monthly dues.
The console did the same. This is what [852](852-repeated-dues-still-set-the-rates.md) left. Nobody was charged twice.

**Cause.** The ledger gives dues a name only if they charge more than 0 now. The programs took a reference all the same, and said that it held.

**Fix.** The command and the console refuse, with `not_owed`, to charge a month when there is no monthly amount. They refuse such an order in a file or a proposal too.

**Test.** `TestDuesThatChargeNothingNowAreRefusedWhoeverDraftedThem`. The dues in `TestSpacesAroundAReferenceDoNotMakeItAnother` now have a monthly amount.

**Cost.** A script that gave `--now` with only a share must leave it out. The ledger is unchanged, and still takes such an order from another program, as protocol.md says.

**Tester.** On seven real nodes at ea04d91a, `levy set --percent` with `--now` and no monthly amount was refused with `not_owed`, under a new reference and a used one, and the later rates stayed (2 of 2). Dues with a monthly amount still answered `repeated`. Without the check, the test fails for want of `not_owed`. The console uses the same check, which was only read; the one older test that changed gained a monthly amount, and asks the same as before.
