Status: fixed

Found by: a model, as second reader of the fix of 820.

# 871: The stewards are told that the dues are as they asked, and an earlier order then changes them

**How it showed.** In a test of the ledger, a liar held back an order that set the dues to 300. The stewards then repeated the month's charge of 3, which should void it. The liar put that in with one of their signatures, and then whole.
Both copies got `repeated`, and the order that had been held back was then carried out. One lying node is enough.

**Cause.** One steward may be told that an action has been done. That answer was remembered as the stewards' too, though only their repeat of `set_levy` decides the dues again.

**Fix.** The stewards' copy of a `set_levy` is judged afresh if a single key came first, as a `replace_recovery` is since [312](312-thief-signs-the-stewards-order-first.md).

**Test.** `TestTheStewardsRepeatOfTheDuesVoidsAnEarlierOrderThoughOneStewardsCopyCameFirst`, in `internal/ledger`.

**Cost.** A rule of the ledger changes. No format does.

**Second reader.** Its test fails without the fix. With stripped copies before and after the stewards', across restarts and a sweep, the dues were charged once and a newer order stood (`TestAStrippedRepeatOfTheDuesChargesNothingAndUndoesNothing`).
By reading, the other named actions repeat alike for one steward and for all.

**Second reader.** Four like cases were then tested. An acceptance that its holder gave first was [930](930-a-holders-acceptance-passes-for-the-stewards.md), an expired repeat of the dues [931](931-an-expired-repeat-of-the-dues.md), and a copy that future stewards had signed [932](932-an-old-confirmation-of-the-stewards-own-copy.md).
If the clerk gives the stewards' opening first, its invitations do end with the clerk's office (`TestAnOpeningThatTheClerkGaveFirstIsTheClerks`). That breaks no promise: the clerk signed and may have seen them, the account is opened once, every copy gets the same result, and the stewards can invite again.
