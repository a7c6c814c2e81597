# The project's own checks, after the fixes

[The checks from outside](outside-checks.md) have their own page, and each page in [bugs/](bugs) has the runs for its bug. These ran on one 32-core machine that other work kept busy, each seed once.

| Commit | Check | Result |
|---|---|---|
| a9df3ce | `soak`, 60 seeds from 9300001 | 59 held. **9300047 failed**, at a load of about 430: see [bug 630](bugs/630-the-lab-withholds-a-closing-sync.md). Nothing was lost, and why it was so slow is not wholly shown. |
| a9df3ce | `market`, 40 seeds from 9400001 | All held. |
| a9df3ce | the simulation, from seed 9100001 | Stopped after about 770 of 3,000 seeds, to free the machine. None had failed. |
| a9df3ce | 20,000 stories | Stopped for the same reason, with no result. |
| 15c3c7a | `.ci/run` | **Failed**, at a load of over 400: see below. |
| 0a10139 | `.ci/run` | **Failed** in two long tests: see below. |
| d618cad | `.ci/run` | **Failed** in `TestLong_TheWalletHasWordsForAWrongClockAndForLostRecords`. By our reading the test raced with itself: it took away the payment on the screen, whose page then left for the history. It was made to suppose both payments at once, and demand the same words. A second reader rejected that: the race was the wallet's. See [bug 643](bugs/643-the-wallet-turned-back-to-the-history.md); the test is restored. `TestLong_StalledUploadsKeepNoSyncOut` failed too: see [bug 242](bugs/242-stalled-uploads-close-a-slow-sync.md). |
| the fix of 242 | `.ci/run` | **Failed** in `TestOpeningThatTimesOutIsFinishedByRepeatingIt`. Since the fix of 404 a command waits 5 s for a quorum before it drafts, and the test gave it just 5 s, so the two timers raced. Both outcomes are right, but the test is about an order that was sent. Its command was given 10 s. A second reader rejected that, since it changed a fault test's timing and the command was at fault. See [bug 641](bugs/641-a-short-timeout-sent-no-order.md); the test is restored. |
| 30f4fbb | `.ci/run` | **Failed** in `TestLong_ATillKeepsOnlyTheNewestHandInsOfPaidReceipts`: see [bug 640](bugs/640-every-receipt-handed-in-by-itself.md). |
| 30f4fbb | [the whole burst under faults](bugs/606-the-burst-under-faults.md), on an idle machine | Held, with 15 s of its 120 to spare. |
| 30f4fbb | the simulation, 3,000 seeds from 9110001 | None failed. |
| 30f4fbb | all 36 fuzzers, for 90 s each on one core | None failed. |
| 30f4fbb | the lab's 42 planted bugs, at loads of 200 to 500 | 40 were caught. **`market-dues-after-closing` and `market-made-good-twice` were not**: see below. |
| from 6f78d319 on | the 22 fuzzers of `protocol`, `device` and `internal/ledger`, for 90 s each, after the last change to an encoding | None failed. |
| a6825772 | the simulation's planted bugs | The first 12 of 17 were caught. It was then stopped, to free the machine. |
| a6825772 | `make test test-long`, at a load of about 300 | **Failed** in `TestLong_TwoTabsPayingAtOnceNeitherForkTheLogNorPassTheGrant`, which was [bug 646](bugs/646-an-offline-refusal-waits-two-seconds.md), and in a test that had not followed the new format of orders. |
| 2b2c00ea | `soak`, 60 seeds from 9310001 | 59 held. **9310017 failed**, by [a fault of the check](bugs/631-the-lab-ends-a-slow-clocks-grant-early.md). |
| 2b2c00ea | `market`, 40 seeds from 9410001 | 38 held. **9410007 and 9410036 failed**, because [the market never honoured a waiting spend](bugs/491-the-market-left-a-waiting-spend-waiting.md). |
| 839f6ae8 | `make test`, at a load of about 300 | **Failed** in `TestANewOperatorIsVouchedForAndTakesOver`, which [did not wait for its node](bugs/653-tests-ordered-a-change-before-the-new-node-ran.md). |
| 2b2c00ea | 20,000 stories from 9600001 | All held. |
| 060b2217 | `.ci/run`, with little else running | Passed, in 1,460 s. |
| b86bf323 | `.ci/run`, twice | Passed, in 1,429 s and 1,397 s. |
| b86bf323 | the simulation, 800 seeds from 9120001; the wallet's storm, on 9700001 and 9700002 | All held. |
| b86bf323 | the simulation's last five planted bugs | Four were caught. `propose-whatever-is-held` had not been when it was stopped, after 390 s. |
| b86bf323 | `make run`, and `make test` | Both worked; the tests took 91 s with a warm cache. On two cores they were stopped at 400 s, with 55 packages passed and none failed. |
| b86bf323 | `propose-whatever-is-held`, by its script, for 19 minutes | Caught, by seed 638 of 644, which passes without the bug: see below. |
| b86bf323 | six of the lab's planted bugs, at loads of up to 350 | Five were caught. **`market-made-good-twice` was not**, and was at 6ee040ab, at a load of about 260: see below. |
| 42b95e14 | 20,000 stories from 9820001 | All were played. **9832670 failed**, which was [bug 980](bugs/980-no-warning-after-a-sync-that-renews-nothing.md), and led to [981](bugs/981-the-model-took-a-cut-for-a-renewal.md). We kept only the end of the output, so we do not know whether others failed. |
| the fixes of 980 and 981 | 5,000 of those stories: 1,000 from 9820001, and 4,000 from 9830001 | All held. |
| 42b95e14 | all 36 fuzzers, for 90 s each on one core | None failed. |
| 42b95e14 | the simulation, from seed 9130001 | Stopped after about 1,730 of 3,000 seeds, to free the machine. None had failed. |
| 42b95e14 | `soak`, 60 seeds from 9320001 | 57 held. **9320001 to 9320003 broke `eventually_confirmed`**: see below. |
| f6b9ecf2 | `.ci/run` | **Failed**, on a data race: [bug 975](bugs/975-a-late-reply-races-with-a-backward-fetch.md). |
| 3570a2bb, with the fix of 975 | `.ci/run` | Passed, in 1,406 s. |
| a0af2978 | `.ci/run` | Passed, in 1,403 s. |
| a0af2978 | the wallet's storm, on 9700003 and 9700004 | Both held. |
| a0af2978 | `market`, from seed 9420001 | The first six held. The machine was then shut down, and the results of the rest are lost. |
| a0af2978 | 20,000 stories from 9850001 | **Three failed**: [982](bugs/982-a-fetch-gives-back-more-than-its-cap-needs.md) and [983](bugs/983-a-copy-that-cannot-retire-goes-on-paying.md), which were the system's, and [984](bugs/984-story-model-keeps-an-unsaved-setting.md), which was the model's. |
| a0af2978 | the simulation, from seed 9140001 | Stopped after about 1,920 seeds, since the node had changed. None had failed. |
| 3f3257d7 | the simulation, 3,000 seeds from 9150001 | None failed. |
| ddbc41c2 | `make lint`, and `make test` | **Failed** on a link to a page of the journal that had not been written yet. |
| bd2053e6 | the simulation, 3,000 seeds from 9160001 | None failed. Its check then excused one kind of halt after a recovery, but no seed met that. |
| 5e23775a | `.ci/run` | **Failed**: the specification lacked a new key of a node's health. |
| 39c94a44 | `.ci/run` | **Failed** in `TestLong_AWorkflowThatFailsAtAnyStepSaysSoAndCanBeRepeated`, by a fault in the fix of [745](bugs/745-a-statement-did-not-raise-the-floor.md). |
| 1a0a85fb | 20,000 stories from 9940001 | **9949008 and 9940672 failed**, by [a fault of the model](bugs/252-story-model-and-two-early-dates.md). |
| 1a0a85fb | all 36 fuzzers, for 60 s each | None failed. |
| c0794c05 | `.ci/run` | Passed, in 1,201 s. |
| c0794c05 | the simulation: seeds 1 to 60, and 880001 to 880024 four times each | All passed, and each seed repeated itself. |
| c0794c05 | five of the simulation's planted bugs, on 60 seeds | Four were caught. **`outcome-before-fsync` was not**: it failed as `fork` and `halt`, and its patch names other kinds. |
| c0794c05 | `outcome-before-fsync`, on 400 seeds | **Missed**, which was [bug 255](bugs/255-the-simulation-cut-the-power-too-late.md). |
| 4991f960 | 20,000 stories from 9960001 | All held. |
| 37352486 | `.ci/run`, at a load of 130 to 250; the disk was full for a minute | **Failed** in five long tests. One was a fault in the first fix of [895](bugs/895-retiring-first-pays-the-newcomer.md). Three ran out of time, and passed in the next run. `TestLong_EveryCommandThatTimesOutOrIsKilledCountsOnceWhenItIsRunAgain` got `superseded`: see below. |
| ad587433 | `.ci/run`, beside the checks from outside | **Failed** in one test, which was [bug 258](bugs/258-quick-blocks-leave-a-slower-node-behind.md). The steps without the race detector were not reached. |
| 91000a07 | the simulation from 9180001, and stories from 9980001 | Stopped after three minutes with no failure, since the node changed. |
| 30fa122a | `soak`, 60 seeds from 9330001, at a load of up to 340 | All held, over 617,554 spends and 289 faults. |
| 30fa122a | `market`, 40 seeds from 9430001 | All held. |
| 30fa122a | 20,000 stories from 9990001 | **9992868 failed**, by [a fault of the model](bugs/259-story-model-counts-a-repeat-as-a-win.md). |
| 30fa122a | `trade`, seed 7 | 8.43% of affordable payments were refused, as before. |
| 30fa122a | the simulation, 3,000 seeds from 9190001 | **9192615 and 9190823 failed.** The first was bug [263](bugs/263-sent-to-the-archives-by-a-peer-it-never-hears.md), and the second is [bug 985](bugs/985-a-submitted-order-stops-an-accepted-loss.md). Nineteen more timed out because we had paused the run, and passed when the seeds 9190905 to 9190966 were run again with no pause. |
| 30fa122a | all 36 fuzzers, for 60 s each; the wallet's storm, on 9700005 and 9700006 | All held. |
| 820dc5dc | `.ci/run` | Passed, in 1,334 s. |
| 820dc5dc | `make run` and `make test`, in a fresh clone | Both worked; the tests took 117 s. |
| 820dc5dc | the simulation's 17 planted bugs | All were caught. |
| 820dc5dc | the lab's 42 planted bugs, at a load of 130 to 280 | 41 were caught. **`market-dues-after-closing` was not**, as on a busy machine before. One more run, at a load of about 50, caught it. |
| e5a1060e | the simulation, 2,000 seeds from 9230001 | None failed. Nor did 200 from 9200001 with the fix of 263, or 300 from 9210001 with that of 945. |
| e5a1060e | `market`, 20 seeds from 9440101 | All held. |
| e5a1060e | `soak`, 30 seeds from 9340001, at a load of up to 370 | 28 held. **9340013 and 9340014 broke `eventually_confirmed`**: see below. |
| e4696499 | 6,000 stories from 10030001 | All held. |
| abe422c3 | the tests of `web`, at a load of up to 425 | **`TestLong_TheWrittenSiteWorksOfflineFromAPlainHostAndHasNoDemo` failed**: the wallet was still syncing, and could spend 306.34 where the test expects 306.00. We did not find why. Five more were cut off by our own time limit. |
| e4696499 | the tests of `client` | **One failed**, which was bug [909](bugs/909-a-maps-order-decided-what-was-noted.md). |
| 7f668970 | `.ci/run` | **Failed** in `TestLong_AWorkflowThatFailsAtAnyStepSaysSoAndCanBeRepeated`, by a fault in the fix of [899](bugs/899-retiring-said-that-a-paid-sale-never-arrived.md). The steps without the race detector were not reached. |

In the soaks 9340013 and 9340014, two syncs and one were unfinished two minutes after the last round. The nodes had run for about 65 s, and waited over 3,600 s for a processor. The logs that we read show them regaining the quorum after the faults, and no session given up.
That fits [606](bugs/606-the-burst-under-faults.md), but we did not see those syncs finish. To tell, we ran the two seeds once more at a load of about 120, and both held. The first result stands.

That test of commands kills one after about 10 s, before it has waited the 15 s after which it drafts with no quorum. In that run the nodes were paused for 18 s, so by our reading its order was sent, and superseded the draft that the test proposes next.
That answer is safe. The test passed 15 times of 15 afterwards, and we changed neither it nor the system.

The simulation's 3,000 seeds and the burst came before the fixes of bugs 181, 250, 344, 345, 650 to 652 and 670, among others, which change the node.

The three soaks that failed ran together, beside the checks from outside, at a load of about 300. In each the nodes ran for 66 to 84 s, and waited over 4,300 s for a processor; nodes and devices had less than one core between them.
No other promise broke. That fits [bug 606](bugs/606-the-burst-under-faults.md). The lab stopped two minutes after the last round, so we did not see those syncs finish, and we did not run the seeds again.

**The two planted bugs that were missed.** On that busy machine the market's steward got through too few orders, and missed both again. With the machine quiet, `market-dues-after-closing` was caught.
`market-made-good-twice` was not, since it no longer planted a bug: [one rule for orders](bugs/302-a-correction-sends-the-mistake.md) answers the second order as a repeat before the line that the patch changed is reached. The patch now takes out both guards, and is caught.

A second reader checked that patch. With both guards out a payee kept 40 for a spend of 20, and the judge said so. With either one out, the ledger's transcripts fail. A real market can still miss it, by our reading when no claim comes up that the reserve can pay twice.
`TestAClaimThatTheMarketOrdersTwiceIsMetOnce` makes that case on virtual time, and fails with the patch.

**`propose-whatever-is-held` is still caught, but is rare.** Each time it took liars that hoard, and uplinks of 2 Mbit/s, which 38 of the first 1,000 seeds draw. With the bug, two of those halted at b86bf323 (638 and 729), and three at 6ee040ab (136, 235 and 780).
Those pass without it, as do all 38 at 6ee040ab. Any change to the code moves which seeds find it, so the script may need several hundred. Neither the simulation nor the patch was changed.

## The whole burst, floods and two liars together

One run at b86bf323, with the machine to itself: `workloads/reconnect.json` at its true size and rate, seed 7500001. For all ten minutes:

- Nodes 5 and 6 had `lie-greedy` and `lie-flood`.
- Nodes 0 and 2 got `forged-syncs`, `looping-device`, `endless-replays`, `slow-connections` and `stalled-uploads`.
- Nodes 1 and 2 each got the four floods of [bug 201](bugs/201-memory-beneath-the-parsers.md) at once, from 6,000 callers in 1,500 networks, who called again when closed. A program made for this run sent them, with the bytes of `e2e/flood_memory_test.go`.

| Node | Peak memory |
|---|---|
| 0, 1 and 2, under attack | 2,841, 2,874 and 2,881 MiB |
| 3 and 4 | 2,148 and 2,133 MiB |
| the liars | 3,568 and 3,607 MiB |

So no node passed 4 GB, and an honest one took 3.02 GB at most. That is the process alone: what the kernel holds for its connections was [measured afterwards](bugs/781-the-listen-queue-outgrows-the-machine.md).

The checker found no promise broken. All 200,000 syncs finished, and all 100,512,069 receipts settled, the last 108 s after the last round, of the 120 allowed.
But it was slow. The wait was 1.1 s at the median, 10.4 s at p99 and 22.7 s at worst, and the p99 until informed was 80 s.

Beside its stalled uploads the lab sends the largest sync, again and again, from the attacker's own address and with one try each. Of 85, 80 were confirmed, 3 were told `busy`, and **2 failed with no answer**.
The lab keeps neither the error nor the node, so the cause is not shown. It fits [bug 251](bugs/251-thousands-of-networks-keep-a-sync-out.md): while memory is short, a large request from a crowded network can be closed.

## Failures whose cause was not shown

**Three tests of consensus gave up after 60 s** in that run of `.ci/run`, while the soak, the markets and the checks from outside ran beside it:
`TestALiarCannotHaveCommandsJudgedByAnOldTimeWhileANodeIsAway`, `TestTimeThatHasJumpedAheadRunsOnAfterTheClocksArePutRight` and `TestAPowerCutInMidRoundHasNoCommandJudgedByTheTimeBeforeIt`.
No engine had stopped, and none was more than a block behind. With the machine quiet, the same build took 2 to 8 s for each, five times over. Starvation is likely. We changed neither the tests nor the system. Later the whole package passed under the race detector on eight shared cores, at loads of 120 to 650.

**Two long tests ran out of time** in the second run, with other packages and, at first, the checks from outside beside them.
`TestLong_AHandoverFinishesWithTwoLiarsWhenAnHonestNodeCrashesAtAnyStep/staying` finished all six handovers in 104 s, and its two minutes ended during the final reads. Nearly alone it took 53 s.
`TestLong_OneStewardCannotStallABlock` allows a block 2 s, and under the race detector needs about 1.4 s at best, as it did before the fixes.
For a while `.ci/run` ran both by themselves. Their causes have since been found and fixed, as bugs [650](bugs/650-a-restart-holds-up-a-change-of-committee.md) and [651](bugs/651-proposals-are-decoded-twice.md), and they run among the others again.

**`TestAChangeOfCommitteeWaitsForTheNewNodesToCatchUpAndToConfirm` failed once**, early in this work and on a busy machine: the new committee had confirmed a block sooner than the test expects. It did not fail in 300 more runs of that build, nor in 300 of 13a9591. A race that fits it has since been found and fixed: [bug 642](bugs/642-a-command-sent-again-after-its-handover.md).

## A second reading of the changes to CI

| Commit | What it did | Verdict |
|---|---|---|
| d618cad | ran two timed tests alone | **Undone.** No limit changed, but it hid two faults of the system: bugs 650 and 651. |
| 495dfcd | ran five or eight packages at once, and all the last steps side by side | **Undone.** Steps that go by the clock, and say that they need the machine, ran beside seven others. It is four packages at most again, and such steps run one at a time. |
| 1fc39e9, e9b1d80 | ran tests of memory without the race detector | Sound: the detector multiplies what they measure. |
| d26ef0a, a007886, 9b30db3 | moved the tests of a million runs, of long queries and of large committees out of the detector | Accepted. Each still runs, and passes without the detector on a busy machine. A race that only they would meet goes unseen. |
| 0be29f5, bf64e87 | ran two tests both with and without the detector | Sound: that demands more. |
| 4c60afb | installs Python | Sound. |

No test had dropped out, and every pattern matched one. `TestCIRunsEveryTestThatTheRaceDetectorLeavesOut`, in `cmd`, now checks both.
The step for the ledger's model no longer repeats the ledger's other tests, which have run under the detector by then.

**What burns the processor under the detector.**

- `TestLong_AChosenReportHoldsTheLedgerNoLongerThanOthers` took 217 s of it, nearly all to hash its own log again for each sync. That was waste. It sends the same bytes now, in about 20 s.
- The four tests of costly blocks keep their nodes busy for nine minutes in all, at about 2 s of processor time a block, and each of their nodes may use eight cores. Up to four committees run at once, so two or more of these can ask for more than 32 cores. That is their workload, and we left it. We had no quiet machine on which to measure the peak.
- The other committees of `internal/node` took at most about 140 s each. In a profile of consensus the detector's own work was about half, and nothing of ours stood out.

**How much slack there is.** The tests of `internal/node`, `internal/consensus`, `internal/store`, `internal/platform`, `internal/peer` and `internal/api` ran under the detector on eight cores, three to five suites at once, while the machine's load was 120 to 650.
`TestLong_OneStewardCannotStallSyncs` failed, which was [bug 652](bugs/652-one-stewards-orders-fill-slow-blocks.md). Three more ran out of their committee's two minutes, with about one core for all their nodes:

- `TestLong_EveryBylawChangesUnderLoadWithANodeDownAndADeviceOffline`, in its final reads;
- `TestLong_ABadDiskHealsUnderLoadWhileTwoPeersServeFalseHistory`, at the fifth of its six faults;
- `TestLong_ALiarCannotGiveAWipedNodeTheHistoryThatWasGivenUp`, whose last step had only 25 s left. With more cores the test took 39 s.

So did the test of bug 650, in one run. Each needs 100 to 140 s of processor time or somewhat more, so it cannot pass with one core or less. We found no stall in them, and changed neither the tests nor the system.

## A backup that was no copy

`TestLong_AfterALossALockedWalletHandsInASaleFromItsShelf`, in `web`, waited in vain for a sync at f01ae1b, on a busy machine. **The load had no part in it: the test was wrong.** It failed in the same way when run alone at 42b95e1.

Its backup is a second ledger, which is sent each command that the first one gets. But each opened its accounts with orders of its own, whose nonces differ, so they were two histories that gave out the same numbers.
Since the fix of [bug 343](bugs/343-the-same-recovery-made-twice.md) an order that is drafted from one such history is void in the other, as it must be. The backup answered the wallet's enrolment with `superseded`, in three runs of three, and after the loss every sync got `unknown_device`.
The screen still said that the wallet was locked only because the test unlocks it without drawing.

Both ledgers now get the very same orders, and the test also demands that their outcomes are equal when the backup is taken. Its other demands, its sales and its limits are as they were, and no shipped code changed.

## A verdict on the second copy

`TestLong_EveryBylawChangesUnderLoadWithANodeDownAndADeviceOffline` failed once, at a load of about 280, because a hand-in got `already_confirmed`. We changed the test, and not the system. A second reader wrote:
The test was wrong: a client that waits sends the same hand-in to more nodes, and the ledger rightly answers a second copy with `already_confirmed`. The new one is as strict, since it demands that the payer's log is at 0 before and at 2 after, and by `judge` only a verdict of OK on this receipt can move it that far. A receipt that cannot be opened, or any other refusal, still fails it. This was read at f3f5a542, where the test passed three times of three; the failure itself was not reproduced.
