Status: fixed

Found by: `checks/commands/parcels.py`, seed 5400205.

# 3940: A second try at a new secret was refused, though the first had just made it

**How it showed.** `secret change` got no answer, and said to run it again. The first order arrived while the second was on its way. The command then failed with `bad_committee`, although the secret had changed. Nothing was lost, and a third run said `repeated`.

**Cause.** After a refusal, the command looks whether an earlier try has made the same change. But each run draws another secret, and only the look before drafting allowed for that.

**Fix.** Both looks allow for it. With `--again` the second look still does, since that secret is newer than the one which the steward set out to replace.

**Test.** `TestLong_ANewSecretThatArrivesDuringTheSecondTryIsReportedAsMade`, in `e2e`.
