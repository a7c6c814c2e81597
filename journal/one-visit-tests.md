# The tests of one visit

[One visit](one-visit.md) deleted the waiting, and about 70 tests stated some part of it. A reader who had not written the new code went through each of them.
A test was deleted only if it stated nothing but the old mechanism. One that guarded a promise has a successor. The table includes those that cc0e9aaa itself removed.

The tests pin only these bounds: a device stays away for at least 1 s, and after quick visits for at most 8, 16 and 32 s. The node's constants are free to move.

## What the new tests found

**[Bug 3480](bugs/3480-a-slow-liar-doled-out-its-room.md).** We first played eight lies about room, by one liar and by every pair, with and without a rush. All 144 cases passed, but those liars answered at once.
A liar that took four hand-ins at a time, and answered just within the device's patience, held 200 receipts up for nine minutes.

| Remedy | Why, or why not |
|---|---|
| Double the least that a device hands in, with each round | Not tried. Honest nodes would be sent more than they had asked for, and it does nothing against a liar that takes all and drops them. |
| Leave a node that has taken 16 s in all over hand-ins | Chosen. The worst case fell from 564 s to 39 s. It costs a long hand-in one connection for every 16 s. |

**[Bug 3481](bugs/3481-a-liar-earned-a-longer-wait-by-being-slow.md).** The longest time away was then made to grow with the length of the visit, which a liar can draw out. Two held a shop up for 144 s.
Now only a slow refill counts.

**The test of bug 1500 still fails.** With two nodes silent and 100 s of work for the other five, the last payee should read within 120 s. Our first run took 100 s, and we wrongly took the mark off. A later one took 129 s.
Of 24 runs with eight other crowds, 10 were late, and the worst took 132 s. Even one crowd varies with the scheduler. After the later fixes, 9 of 48 crowds were late, and twelve in a row once passed. The test now plays up to sixty, and is marked again. We did not trace the late payees.

## Replaced

| The old test | Its successor | What changed |
|---|---|---|
| **client** | | |
| `WhateverOneNodeSaysOfAWaitReceiptsSettleWithinTwoMinutesAndAtLittleCost`, `AfterAShortRushALiarHoldsAPayeeOnlyBriefly`, `OldProofOfARushDoesNotKeepAPayeeWaiting`, `TwoLiarsCannotPassForAJam` | `LiarsNeitherHoldReceiptsUpNorMakeAPayeeFloodHonestNodes`, `LiarsWhoCallAPayeeBackAtOnceSendItToHonestNodesHardlyMoreOften` | The lies are about room. Two liars may cost 39 s in a rush and 5 s on a quiet day, where the limit was two minutes. |
| `ALiarKeepsABusyPayeeInALineThatOthersHaveLeftFor110SecondsAtMost`, `AVendorThatLiarsKeepInLineMovesOnAndASmallerTillStays` | `TwoSlowLiarsHoldABusyShopUpFor110SecondsAtMost` | There is no line. The limit of 110 s stays. |
| `ALiarHidesAPauseAndASettledReceiptFor110SecondsWhateverTheLoad`, `TwoFaultyNodesHideASettledReceiptFor110SecondsAtMost`, and the same `ThoughLobbiesAreFull` | `TwoLiarsHideNeitherAPauseNorASettledReceiptBeyondOneReturn` | The limit is 8 s. |
| `APayeeWhoseNodeLosesPowerIsWokenByAnother` | `APayeeWhoseNextNodesHaveLostPowerSettlesAtAnother` | Two nodes are silent, with the same 30 s. |
| `PayeesWhoJamTheDoorsAfterARushAllReadWithinTwoMinutes` | `PayeesWhoJamTheDoorsOnTheirReturnAllReadWithinTwoMinutes` | Payees now make the whole visit. |
| `PayeesWhomFiveNodesCouldServeWithinTwoMinutesAllReadInThatTime` | The same name | They keep appointments, with the same limit, in up to twelve crowds. |
| `APayeeThatLosesItsSignalInARushSettlesWithin100SecondsOfFindingIt` | The same name | It bounded only `Await`, by 100 s or the length of the lapse, and still does. It now also bounds the visit that follows, by 100 s. We first gave that the shorter bound too, and it failed: if calls take 30 s to fail, a lapse of 45 s looks like a jam, and a routine sync rests for up to 70 s more. |
| `APayeeComesBackOnceWhenItsNodeSaysThatTheRushIsOver` | `APayeeThatIsToldThereIsNoRoomUploadsNothingAndKeepsItsTime` | The node gives a time. |
| `UnderTheFirstRulesAPayeeComesBackOnATimer` | `InARushAPayeeSettlesInOneVisitIfTheNodeHasRoom` | The room works under every version, and the test plays all four. |
| `AWaitEndsEarlyForNewsThatNeedsTheDevice` | `AReturnBringsNewsThatNeedsTheDevice` | The news comes within 8 s. |
| `InAnEndlessRushAPayeeRefillsEveryQuarterOfAnHourAndHandsInAfterAnHour`, `HoweverLongTheLineAPayeeStaysInItAndAddsNothingToTheLoad` | `ThroughAnHourWithNoRoomAPayeeRefillsEveryQuarterOfItAndThenSettles` | See the next table. |
| `APayeeBacksOffAtRandomWhileARushLastsAndHandsInAfterAnHour` | `APayeeThatIsPutOffStaysAwayForASecondAtLeastAndAtFirstOnlyBriefly` | The times are new. |
| `ADeviceThatHasGivenUpTwiceSyncs` | `ADeviceWhoseReturnIsNotAnsweredSyncsNextTime` | It syncs after one failure. |
| `InARushASyncReadsOnlyWhatCannotWait` | `EverySyncReadsAndLeavesItsNewsOutOnlyIfNobodyWaitsAndItsNodeIsCrowdedInARush` | Every sync reads. |
| `NotEvenAnEndlessRushKeepsAPayeeWaitingForLong` | `ARushAloneKeepsNoPayeeWaiting` | The limit was an hour. |
| `OnlyFreshNoticesOfABusyCommitteeMakeADeviceHoldItsCopies` | `OnlyASyncThatMayBeOneOfACrowdSendsItsCopiesOneAtATime` | There are no notices. |
| `ASyncThatLosesSignalBeforeItsNewsDoesNotSayThatThereIsNone`, `AReturnThatLosesSignalGivesNoAccountFromBeforeItsRefill` | The same names | Signal goes at the step that now has that risk. |
| `ASyncCountsAReceiptThatOthersHandInAfterItsRead` | The same name | An urgent sync now refills from that income in a rush too, so the balance is checked there as well. |
| `SettlingAsksNoCommitteeThatTheDeviceKnowsToHaveRetired` | The same name | It settles a new receipt each time. |
| The others that used a rush to keep a receipt open, such as `TwoLiarsCannotTellAPayeeThatItIsPaidOrCheated` | The same, of which some are renamed | The nodes say that they have no room. |
| **client/wire, internal/api** | | |
| `APlainWaitAndAPlainNoticeHaveTheBytesOfVersion2` | `AWaitForNewsAndItsAdviceHaveTheBytesOfVersion2`, `AnEarlierReleaseThatWaitsForItsPayersIsToldToReadAtOnce` | The old bytes are still sent to a node. |
| `ABusyNodePassesOverAVisitsQuery` | `ANodePassesOverAVisitsQueryOnlyIfItIsCrowdedInARush` | It takes both. |
| **internal/node** | | |
| `OnlyGuestsThatWatchATouchedAccountAreLookedAtAgain`, `AMemberHasOneSeatForEachKeyAndNoMoreByChangingKeys`, and the time limit in `TheLobbyWakesDevicesInOrderAndOnlyAsFastAsTheyAreAnswered` | `watchers_test.go`, `OnlyAnAccountsOwnKeysMayWaitForItsNews` | Only seats for news remain. |
| `NeitherLineShutsTheOtherOut`, `FirstReadsGoOnAFewAtATimeWhileTheNodeHasRefillsToDo`, `WhileRefillsWaitAFewFirstReadsGoOnWithNoSeatAndNoPayeeIsLetIn` | `HandInsTakeWhatRefillsLeaveButNeverNothing`, `HandInsThatHaveFilledTheRoomNeitherHoldUpARefillNorSlowTheDoor`, `TheWindowBindsDevicesThatDoNotListenAndServesThemInOrder` | The room puts refills first. |
| `MembersWhoFillTheLobbyAndNeverReadHoldUpOthersForOneCall` | `AskingForRoomAndBringingNothingKeepsNobodyOut` | They hold nobody up. |
| `TheMoreDevicesFindNoSeatTheLongerTheyStayAway` | `TheLongerAShortageTheLaterDevicesComeBackAndNotAllAtOnce` | The time follows the shortage. |
| `Long_APayeeWaitsOutARushOnOneConnection` | `Long_InARushAPayeeSettlesInOneVisitOnOneConnection` | The payer never syncs. |
| **The wallet and the command** | | |
| `Long_AWalletWaitsOutARushAndThenSettlesItsReceiptWithNoSync` | `Long_InARushAWalletSettlesAtOnceOrComesBackByItselfWhenThereIsRoom` | The payer never syncs. |
| `AFetchHandsReceiptsInEvenInARush`, `AWalletThatSkippedItsNewsInARushSaysSo`, `SyncWaitOutlastsItsTimeoutAndReportsWhatEveryVisitLearnt` | The same, of which two are renamed | The nodes have no room, or are crowded. |

## Loosened, because the design promises less

| The old test | What is promised now |
|---|---|
| `InAnEndlessRushAPayeeRefillsEveryQuarterOfAnHourAndHandsInAfterAnHour` | A routine sync does not hand in while every node says that it has no room, however long that lasts. It relies on the node's window, which is never nothing. An urgent sync still does. |
| `HoweverLongTheLineAPayeeStaysInItAndAddsNothingToTheLoad` | A payee that is put off costs a node one read for each return, where a seated one cost nothing. |
| `NotEvenAnEndlessRushKeepsADeviceFromReading`, `NewsThatWasLeftOutComesIfTheRushEndsDuringTheSync` | Every sync reads its balance and its receipts' fates. News that was left out comes with the first sync whose node is not crowded, or that a member waits for (`NewsThatWasLeftOutInACrowdComesWithTheNextSync`). One routine sync in sixteen used to fetch it regardless. |
| `InARushADeviceGivesUpOnASlowReadAndStaysAway` | Nothing. A read in a rush lasts for as long as its caller allows, like any other. |
| `ADeviceThatComesBackByItselfTakesOnePlaceInACrowd` | It still joins one queue at a time, but it now reads too. |

## Deleted

| Tests | The mechanism |
|---|---|
| `APayeeThatLosesASeatWhichItHasJustFoundSoonAsksAgain`, `APayeeThatHasUsedUpItsReadsSoonAsksToWaitAgain`, `APayeeThatWasAwayWhenTheRushEndedJoinsTheLine`, `AfterARushABusyPayeeLearnsItsFatesFirstAndItsNewsWhenTheNodeIsIdle`, `ADeviceLeavesItsReadsOnlyUntilTheCrowdIsRefilled` | The client's seats and turns |
| `APayeeWithNoSeatComesBackSoonAfterTheRushThoughItsOwnPayersMislead`, `OnlyFreshCountsOfPayersAreToldToANode`, `DevicesWithNoSeatAreAskedBackJustAfterMostAccountsExpectTheRushToEnd` | The forecast |
| `SettlingWithNoReceiptsEndsTheWaitForPayers`, `ARushThatLeftNothingMissingDoesNotUseUpThePayersTurn`, and the end of `OutsideARushAPayeeThatStillWaitsComesBackSoon` | `Device.Defer` |
| `OnceNodesAreFullEvenAShortRushHasTheLongestTerm`, `ALiarsNoticeSpoilsNoneThatAnHonestNodeShows`, `OnlyTheNoticesOfEnoughNodesProveAnything`, `AFewCommandsThatAreHeldUpDoNotMakeANodeLaden` | Notices |
| `AfterARushEachAnswerWakesTwoUntilTheNodeIsBusy`, `AfterARushSomeWithNoSeatReadAtOnceAndTheLineStillMoves`, `ThoseWhoFindNoSeatForNewsDoNotKeepAPayeeAway`, `PayeesWhoCrowdTheDoorAfterARushReadOrAreSoonAskedBack`, `AtTheEndOfABurstFewWithNoSeatComeInVain`, `NewsWaitsUntilNobodyIsInLineForFatesAndGivesNoLiarNotices`, `ARushNearTheThresholdDoesNotWakeTheLobbyUntilItIsOver` | The lobby's waking |
