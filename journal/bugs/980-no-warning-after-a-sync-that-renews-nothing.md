Status: fixed

Found by: the stories, seed 9832670.

# 980: A device that had seen how its clock stood did not warn that its grant might have expired

**How it showed.** Story 9832670 broke `refuses_expired` at 42b95e14, and does so at b86bf323 too. A phone's clock was set back 20 days. It synced, cut its grant to a new cap, and lost signal before the renewal came.
Left alone for 17 days, it offered to pay from the expired grant, and did not say that it might have expired.

**Cause.** The warning was worked out only from how the clock stood when the grant came. A later answer that renews nothing, as for a paused account, also shows how the clock stands, and that was not used.

**Fix.** The device also warns if the grant has expired by the last answer's time and what the clock has counted since. The command's warning now says that the clock has been wrong, as the wallet's does, since it need not have been slow.

It still pays. A phone whose clock is set forward by 17 days just after that sync has the same readings and a live grant, so that part is [412](412-wrong-clocks.md). With an unbroken uptime there was no doubt, and there is none now.

**Tests.** `TestASyncThatRenewsNothingStillShowsThatAGrantMayHaveExpired`, which plays both phones, and `TestADeviceWarnsInTheStoryWhereItDidNot` fail without the fix.
`TestARightClockBringsNoWarningAfterASyncThatRenewsNothing` guards the other side.
We also played 4,000 short stories of one phone, with only clocks, waits, terms, crashes and syncs. Eight broke this promise without the fix, and none with it. No phone whose clock was never set gave the warning.

**Cost.** A slow clock that is put right after such a sync may bring the warning for a live grant, until the next sync. No format changed, and nothing changed in what a device pays.

**Second reader.** Both tests fail with the fix taken out. In the first 200 stories it gave no new warning to a phone whose clock was never set.
