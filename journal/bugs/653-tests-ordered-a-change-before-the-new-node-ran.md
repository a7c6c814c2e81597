Status: fixed

Found by: `TestANewOperatorIsVouchedForAndTakesOver`, on a busy machine.

# 653: Tests ordered a change of committee before the new node was running

**How it showed.** `TestANewOperatorIsVouchedForAndTakesOver` failed once, at a load of about 300 on 32 cores. Its last `committee change` ended with `node_not_ready: … "new" does not answer`.
A moment after that refusal, one node found that the new one was answering, and still fetching the archive. The new node's own log was not kept.

**Cause.** The test was wrong. It started the new node's process and gave the order at once. The command's help says to have the new nodes running first, and a node that does not answer for 4 s is
a reason to refuse, whatever the `--timeout`: the same test demands that refusal a line earlier. A new node makes its store before it opens a port, which is 31 syncs to disk, one after another.

- **It is not the fix of bug 650.** With the new node's start put off by 12 s, this test and the next four below failed in the same way with the commands of 30f4fbb, from before that fix, and with today's.
- **A new node has not become slower to start.** At a load of about 120, both builds opened the peers' port in 0.06 to 0.11 s, after the same 31 syncs.
- **A slow disk is enough.** With 0.3 s added to each of the new node's syncs (by `strace`), the test failed with the same words, after four rounds of refusals 4 s apart, as it had at first.
  We cannot tell whether it was the disk or the processor that held the node up that first time.

**Fix.** The tests wait for the new node's `/healthz` before they give the order, as those of `internal/node`, `web` and the lab already did. They do not wait for it to catch up, and the order is still given
once and must succeed. A failure now shows the new node's log. The runbook's step says how to tell that a new node is running. The system is unchanged.

**Tests.** All are in `e2e`. No limit, workload or demand changed, beyond that wait.

- `TestANewOperatorIsVouchedForAndTakesOver`. Its new node is now run like the other four, with a log and their share of the cores.
- Through `newNode`: `TestANodeWithAnEmptyDataFolderComesBackAfterTheChartersNodesHaveGone`, `TestDeviceThatWasAwayFollowsAChangeOfCommittee`,
  `TestHandoversKeptBesideTheCharterLeadToACommitteeThatIsAllNew` and `TestPeriodsAndTheSecretChangeWhileAPhoneIsAway`.
- `TestLong_AChangeOfCommitteeThatWasRefusedIsNotMadeLater` had the race the other way round: with a slow start it could pass without trying anything. Its ten seconds now begin once the late node runs.

All six pass with the start put off by 12 s, and under the race detector. The first passes with the slow syncs too.
That a node which comes up while it is being probed is noticed is still tested, by `TestANodeThatRestartsIsProbedForAsLongAsLiarsAreWaitedFor`.

**Cost.** None.

**Second reader.** The change was read. The tests wait only for the process to open its ports, as the runbook asks, and still give the order once. No limit changed.

**Second reader.** By a later reading, a node opens the peers' port before it answers `/healthz`, so the wait covers what the order probes. Every test in `e2e` that starts a node and then orders it in has the wait.
