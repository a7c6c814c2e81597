Status: fixed

Found by: a tester of the fix of 4250, which caused it.

# 4253: An untouched export by a released program was called changed

**How it showed.** The released `tallyline` exported a ledger on version 5 of the rules, with one refund. The new `verify` said `bad_export`, "it was changed or cut short".

**Cause.** The fix of 4250 chose the wording by the ledger's version. We assumed that a released program would refuse a ledger on rules that it does not know, but only nodes do.

**Fix.** The file's first line has its `form`, and `verify` goes by that alone. The same mark decides whether the pages of balances go on past gaps (4332).

**Cost.** A released `verify` refuses a file of the second form at its first line, with its usual words. It cannot be changed now. Under version 4 both releases still write the same bytes.

**Test.** `TestAPeriodHasItsOwnDaysBetweenTheBalancesOfThose` and `TestARefundNamesWhatItRefunds` write both forms, in `app/export`. The tester's script verified a released program's file.
