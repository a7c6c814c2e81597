Status: open

Found by: a tester of the fix of 4402, which caused it.

# 4258: After the lifetime is shortened, a device of release 4.0.0 can refuse an honest reply

**How it shows.** The ledger has version 5 of the rules, and the lifetime is shortened. A released phone renews, packs a parcel, and pays a till that hands in first. Its account has 150 new lines. The reply then fails with `bad_proof`. Nothing is lost, and it lasts until the earlier grant's end.

**Cause.** Since the fix of 4402, such a standing does not show its grant's age. `Reply.MayOmitNews` then takes any `stale_request` for a replay, but an overtaken request has that verdict too, and the released device goes by the age.

**What would fix it.** Dropping that clause would let a carrier replay a parcel to see that its account is being paid. Undoing 4402 would have tills doubt honest receipts. Both come from 4101's rule that a shorter lifetime never brings a grant's end forward, which has now caused 4402, 4257 and this. That rule is the thing to look at again. No fix has been tried.

**Test.** `TestTheFirstReplyToAnOvertakenParcelHasItsNewsAfterTheLifetimeIsShortened`, in `protocol`, is expected to fail.
