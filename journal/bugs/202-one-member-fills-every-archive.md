Status: fixed

Found by: the review of 13a9591.

# 202: One member fills every archive, for good

**How it showed.** A member sent 1,500 confirmed entries again and again, each time with a new request: 16 GB a day alone, and over 900 GB through one liar. A lost device on a closed account could do it.

**Cause.** Every command that changes the ledger is archived whole, and only a node's admission slowed them.

**Fix.** The ledger gives each device a budget of bytes, in `internal/ledger/budget.go`: 2 MiB at once and 128 a second for its syncs, and 2 MiB and 32 a second for its hand-ins. An account's lost devices share one device's rates.
A command that does not fit gets `over_budget`, changes nothing, and fits later. A proof of cheating always gets in.

- Syncs and hand-ins are apart, so that a cheat's syncs cannot keep its receipts out, nor payees delay a refill. Devices are apart, so that a thief cannot hold up the member's others. A hand-in is charged to its payer, so a vendor pays for none of its 20,000.
- A lost device's request is no longer noted, so it is not archived.
- A member's orders were bounded in number, but 64 signatures could pad each. An order on one key's authority now has four at most.
- A device that has used half of a burst is `heavy` in its account's view. `account list --barred` lists it, and the console marks it on the member's page.

By arithmetic, an account's commands come to at most about 1,230 bytes a second, of the 1,585 that the runbook plans. Each device that it adds brings one more burst. The blocks themselves are [340](340-idle-blocks-grow-the-archive.md).

**Tests.** `TestLong_OneMemberCannotFillEveryArchive`, `TestLong_OneLiarWithOneMembersKeyCannotFillEveryArchive`, `TestADeviceThatCanMoveNoMoneyAddsNothingToTheArchive`, `TestOneAccountStaysWithinWhatTheRunbookPlansAndIsNamed`,
`TestLong_AnAccountsLostDevicesShareOneRate`, `TestALogThatIsOverTheBudgetIsOnlyDelayed`, `TestAMembersOrderCannotBePaddedWithSignatures`.
The first waits longer before it measures, if the burst is not yet spent. The second allowed 1.1 MB a second in the review; it now allows the burst, the planned rate and 100 bytes a block. Five lines of `devices.txt` now say that a lost device's sync is not archived.

**Cost.** A log of over 2 MiB, which is 40,000 spends or more, is confirmed at 11 MB a day beyond that. A device can keep up about 30,000 small syncs a day. A new verdict, and the checkpoint's format. We did not measure the sync's wait.

`TestLong_AChosenReportHoldsTheLedgerNoLongerThanOthers` made its 16,000 syncs at one instant, which the budget refuses. They are now five seconds apart; their number and the test's limit are unchanged.

**Second reader.** The ledger's tests fail without the budget. By reading, `over_budget` leaves a log, a receipt, a surrender and a retirement to be sent again, and a member's orders, enrolments and accusations are bounded; the lab's `long-logs.json`, with logs of 100,000 to 300,000 spends, still passes. One steward's orders were not bounded in size ([371](371-one-steward-fills-every-archive.md)).
