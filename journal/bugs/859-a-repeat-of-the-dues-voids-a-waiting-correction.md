Status: fixed

Found by: the model that attacked the fixes of 851 to 854, at 306e4c0f.

# 859: a repeat of the dues voids a correction that waits

**How it shows.** Dues are charged with `--now`. A correction, `levy set --monthly 3 --propose`, waits. The first command is run again, and gets `repeated`.
Approving the correction then fails with `superseded`, and the old rates stay. cli.md and console.md promise that a repeat does nothing. The refusal is loud, and no money moves.

**Cause.** The stewards' repeat decides the dues' cell, on purpose. Otherwise a liar could hold back a mistaken order, and deliver it after the stewards had given the right one again: that is [871](871-one-stewards-repeat-of-the-dues.md).

**Why one order could not do.** A correction that waits in a file, and a mistake that a liar holds, are the same signed bytes, and neither has reached the ledger. Only the stewards know which they mean, so no rule can void one and keep the other.

**Tried.** With a repeat that decides nothing, this bug's test passes, and `TestTheStewardsRepeatOfTheDuesVoidsAnEarlierOrderThoughOneStewardsCopyCameFirst` fails: the mistake is carried out.
That is worse, since it is silent and charges members. A command that did not send its repeat would do the same.
Sparing only proposals in the inbox was not tried. It would change a rule of the ledger, leave files as they are, and spare a mistake that was proposed and then held back.

**Fix.** Under version 2 of the rules, `set_levy` only sets the rates, and `charge_dues` only charges. A repeated charge decides nothing, so the correction stands. Setting the same rates again still voids a mistake.
The stewards now say which of the two they mean. A charge takes its name from the same set as before, so a month that was charged under version 1 is not charged again.

**Cost.** `levy set --now` gives both orders, so it cannot be drafted or proposed. We first removed it, thinking that a repeat would have to set the rates again. It need not: the command looks the reference up, and sets the rates only while that is unused.

**Tests.** `TestARepeatOfTheDuesLeavesACorrectionThatWaits` and `TestSettingTheSameRatesAgainVoidsAMistakeButNoChargeThatWaits`, in `internal/ledger`.
