Status: fixed

Found by: a search for such tests, after others had failed in CI.

# 644: Tests that a busy machine could fail, with nothing wrong in the system

None of these had failed in CI itself. We looked for them after others had. No test's limits, workload or demands changed.

| Tests | Cause | Now |
|---|---|---|
| `TestManyPayersReceiptsGoInOneCallAndOnlyTheLastOfEach`, `TestADeviceThatKnowsItIsLostAsksForNoUpdateAndSendsOneSync`, `TestABarredDeviceSendsASecondSyncOnlyToSurrenderAnExpiredGrant` | They count calls, on the real clock. If one call took 350 ms, the client rightly sent copies. All three failed, three times of three, with a client that was made to send copies at once. | The fixture's clients send copies only on a simulated clock, on which the tests of hedging run. |
| `TestAPaymentThatIsNotMadeMovesNoCredit` | The same, in the wallet's tests: a late copy made a block. It failed once in two runs with that client. | Their nodes seem too far away for a copy to be due. |
| `TestAnImportThatIsCutShortGivesTheRightInvitationsAndCanBeFinished`, and any that hand over in one process | A late copy of a query was signed during a handover, with a key that had gone. That panicked once, with the same client. | A node that has retired signs nothing. |
| Those of `e2e/orders_test.go` that time a command out | The front that acts out an outage could read a command's last request after the outage had ended, and carry it out. Found by reading. | A connection keeps the outage in which it was made. |
| `TestLong_APaymentThatIsCalledOffLateIsNotMade`, `TestAWithheldApprovalDoesNotUndoTheConsolesNextOrder` | Each had to act within two seconds of the real clock. Found by reading. | The same times, on a simulated clock. |
| The three `TestLong_EachBrowser…` | Each held one of a few turns at a committee while its subtests queued behind the tests that waited for a turn. Found by reading. | The subtests run one after another, within the turn. |
| `TestLong_WalletsTellTheTruthWhileNodesAndTabsFail`, `TestLong_AWalletThatKnowsNoneOfTheNodesLearnsOfThemFromTheSite` | Each failed before any fault, at a load of about 400: its first wallet did not load in 90 s. Both serve the site from the test's process, which compressed the wallet while the browser waited. Under the race detector that takes 17 s of processor time. | They serve it uncompressed. The other browser tests still get it compressed, from `tallyline-node up`. |

**Cost.** None to the system.

**Second reader.** In the first four rows no limit, workload or demand changed, and none of the client's tests on the real clock has a slow or silent node. On its simulated clock, the test of a late call-off still fails if the payment ignores the call-off.
