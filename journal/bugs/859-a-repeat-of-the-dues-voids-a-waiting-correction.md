Status: open

Found by: the tester who attacked the fixes of 851 to 854, at 306e4c0f.

# 859: a repeat of the dues voids a correction that waits

**How it shows.** Dues are charged with `--now`. A correction, `levy set --monthly 3 --propose`, waits. The first command is run again, and gets `repeated`.
Approving the correction then fails with `superseded`, and the old rates stay. cli.md and console.md promise that a repeat does nothing. The refusal is loud, and no money moves.

**Cause.** The stewards' repeat decides the dues' cell, on purpose. Otherwise a liar could hold back a mistaken order, and deliver it after the stewards had given the right one again: that is [871](871-one-stewards-repeat-of-the-dues.md).

**Why it is open.** A correction that waits in a file, and a mistake that a liar holds, are the same signed bytes, and neither has reached the ledger. Only the stewards know which they mean, so no rule can void one and keep the other.

**Tried.** With a repeat that decides nothing, this bug's test passes, and `TestTheStewardsRepeatOfTheDuesVoidsAnEarlierOrderThoughOneStewardsCopyCameFirst` fails: the mistake is carried out.
That is worse, since it is silent and charges members. A command that did not send its repeat would do the same.
Sparing only proposals in the inbox was not tried. It would change a rule of the ledger, leave files as they are, and spare a mistake that was proposed and then held back.

**What was done.** The command and the console now say that the repeat may have voided an order that waited, and to give that again. `TestDuesUnderAUsedReferenceChangeNoRateAndSaySo` holds the command to it.

**Test.** `TestARepeatOfTheDuesLeavesACorrectionThatWaits`, in `internal/ledger`, is expected to fail.
