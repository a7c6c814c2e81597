Status: fixed

Found by: the review of 13a9591.

# 128: An old build waited for ever, and did not say "upgrade it"

**How it showed.** A node was away while the rules changed, and while a second handover used the new rules. It then waited "to hear from enough of the committee".

**Cause.** It dropped each peer's whole reply, with the change of rules in it, because it could not read the second handover.

**Fix.** Handovers are taken in one at a time. A node that knows that it lacks the rules stops before it waits for more news, which it may be unable to read.

**Tests.** `TestAnOldNodeHearsOfNewRulesThoughItCannotReadALaterHandover` in `internal/node/catchup`, and `TestAnOldBuildSaysToUpgradeItThoughItCannotReadALaterHandover` in `internal/node`.

**Cost.** None.

**Second reader.** With the fix taken out, both tests fail. Nothing was found by reading.
