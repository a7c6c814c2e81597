Status: fixed

Found by: the review of 13a9591.

# 302: Correcting a mistyped order carries out the mistake

**How it showed.** `levy set --monthly 500 --now` timed out, `--monthly 5 --now` followed, and every member was charged 505.00. No node lied.

**Cause.** An order was good for days, whatever happened meanwhile. To keep an unanswered one from undoing the next, the command kept it beside the key and sent it first.

**Fix.** One rule in the ledger, for this bug and for 303 to 305: `internal/ledger/cells.go`, and [the specification](../../docs/protocol.md#order).

- An order names the newest block that its drafter had seen. It is `superseded`, for good, once a later block has decided the same setting, or the authority that it rests on.
- What moves money or opens accounts has a name, and happens once under it for ever.
- So no command sends any order but the one that it was asked for. `unanswered.go`, both `settleBefore`s, `Overrules`, `OnlySets`, `done_before` and the console's warning of twins are gone.

The block is named by epoch, height and time. Heights come again after an accepted loss. And a dishonest drafter could name a height to come, which nobody who signs offline can judge, whereas they can judge a date.

Three things stay. The ledger still remembers each order until it expires, with the same quotas, since every copy must get its first answer. A command that writes a new key keeps that one unsigned order beside it,
since a key file alone may be an old, stolen one. The console still leads a form that is filled in again to its earlier paper, if the console chose a key, a month or a secret for that.

**Tests.** `TestLong_CorrectingTheDuesDoesNotChargeTheMistake`, `TestLong_AnOrderDoesNotSendAListThatWasGivenUp`, `TestAnOrderIsVoidOnceTheSameThingHasBeenDecidedAndNotOtherwise`,
`TestAnOrderCannotNameABlockToComeOrOneThatWasLost`, `TestAFloodOfAMembersOrdersLeavesNoMoreBehindThanAFew`. The first two are the review's, which saw them fail. The third fails with the rule switched off.

**Cost.**

- Formats: an order has three more numbers, `write_off` and `set_levy` have a reference, and there are a new order, `keep_committee`, and three new verdicts. A checkpoint holds the cells.
- Memory: by arithmetic, about 110 bytes for each cell that has ever been decided. A member can reach only a fixed number for each account and device.
- Changing the stewards or their threshold voids every draft and proposal. Of two orders about one setting that are drafted together, the second must be drafted again.
- A draft that is made with no network is void if its setting has been decided since the last handover that the machine knows of. The command warns of that.
- The inbox shows a proposal that another order has superseded as waiting, until somebody approves it.
- A second `secret change` within a day of the last handover needs `--again`. Run again, `clerk appoint` starts the count afresh.

**Tests whose demands changed**, since they encoded the old rule:

| Test | Now |
|---|---|
| `TestLong_AnUnansweredOrderCannotUndoALaterOne`, `TestLong_AnUnansweredLimitCannotUndoAProposalOrAClosing`, `TestLong_AnUnansweredApprovalCannotUndoTheStewardsNext`, `TestAnApprovedOrderThatGotNoAnswerCannotUndoALaterOne` | The held order is a signed draft, and must get `superseded`. |
| `TestLong_EveryCommandThatTimesOutOrIsKilledCountsOnceWhenItIsRunAgain` | The same faults. Pay-outs have references, the held orders are drafts, and it counts the proposals that wait. |
| `TestLong_APaymentThatIsTakenForASecondTrySaysSo`, `TestLong_APayOutThatTimesOutIsMadeOnceWhenItIsTriedAgain`, `TestLong_AnOrderWhoseAnswerCannotBeWrittenCountsOnceUnderAnyNameForItsKey`, `TestLong_DuesThatAreRunAgainAreInForceAndChargedOnce`, `TestLong_AProposalThatIsRunAgainSaysWhatIsTrueNow` | A reference tells a second try from a second payment. There is no `done_before` or `withdrawn`. |
| `TestLong_APaymentThatIsTakenForASecondTrySaysSo` | Its answers are lost, where two nodes of four were paused. A command that cannot read a recent block now sends nothing, so that fault no longer led to a payment. |
| Both `TestLong_NextWeeksWageIsNotTakenForASecondTry…`, `TestChargingAMonthAtOnceIsMoreThanSettingTheDues` | Removed with the mechanism. The tests of 305 take their place. |
| `TestLong_ProposalsAreWithdrawnSignedOfflineAndEndWithTheirStewards` | A proposal no longer outlives a change of stewards. |
| `TestLong_TwoOrdersForTheSameMonthNowChargeItOnce` | It asked for a warning. Now the second order must charge nothing. |
| `TestDuesPayForALeaversDebtAndForACheatedPayee`, a line of `leavers.txt`, and the lab's market | The same `make_good` again is `repeated`, and pays nothing. Another amount is still `not_owed`. |
| `TestAnOutsiderAuditsWithOnlyTheCharter`, which changes the secret twice running | It gives `--again`. |
| `TestLong_OneStewardCannotFreeHerRoomInTheInboxHourly` | The first refusal in a block must be `inbox_full`, and not the last, which that supersedes. |
| `TestEveryVerdictCrossesTheWireAndExplainsItself` | `repeated` is no error. |
| The simulation, and the stories | Each opening has its own recovery key. The order that is given to each node alone opens an account, since seven that set one limit would supersede each other. |

**Runs of `checks/commands`,** 150 s each:

| Seed | Result |
|---|---|
| 30201 | Failed two checks. One was [330](330-second-try-denies-the-first.md). The other was that a `pay` which could not print was paid again, which is bug 402. |
| 30202 | Every check held. |
| 30203, 30204 | Every check held. |

**Second reader.** With the rule and the names taken out, the first test charged 505.00, once it was made to deliver the mistake as well. The changed tests were read, and are as strict but for one thing: with three nodes paused a command now sends nothing, so no first try of an opening arrived. `TestLong_AnOpeningWhoseFirstTryArrivesEarlyOrLateIsMadeOnce` covers that. Found [383](383-a-verdict-with-no-number.md). After the fixes of 331 and 380 to 385, every check of `checks/commands` held, with seed 38001 for 90 s.
