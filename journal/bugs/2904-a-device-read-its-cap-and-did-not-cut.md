Status: fixed

Found by: a model that tested the core.

# 2904: A device read of its lower cap, and then paid nine times as much

**How it showed.** A device that carried 100.00 was capped at 10.00. It paid 90.00 after `balance` had printed that cap, and also paid a request for 90.00 just after it had read the account.

**Cause.** Only an exchange heeded what it read. These two reads are no exchanges.

**Fix.** Both now cut the grant on the device. A model that tested this found that they missed a closing, and what the day had used of the cap, so they now share the exchange's reckoning. A fetch that is refused still leaves the grant as it was, as is promised; it reads no account, so that is part of [355](355-a-cap-does-not-hold-an-earlier-grant.md).

**Cost.** One write to the log, and a read of the day's payments while a cap is pending.

**Tests.** `TestADeviceCutsItsGrantWhicheverReadShowsALowerCap` and `TestAReadLeavesNothingOnADeviceThatIsClosedOrHasUsedItsCap`, in `member`.
