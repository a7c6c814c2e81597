Status: fixed

Found by: the review of 13a9591, in runs of the tests, the lab and the fuzzers.

# 603: Checks that failed with nothing wrong in the system

## Runs side by side took each other's ports

**How it showed.** A review reported it of labs, and kept no log. We could not bring it back: 24 labs at 13a9591, twelve at a time, all passed. So we read every place that chooses a port,
and closed the three ways that we found. Which of them the review met is not known.

- A block of ports was marked as taken only if it had been picked. One that was given with `--port`, or whose folder was opened again, could be picked by another run while its nodes were down. All are now marked.
- The test of a gathering, and the browsers' remote controls, asked the kernel for a port, closed it, and used it later. They now reserve a block.
- The checks from outside used ports from 9000 and 10000 on loopback addresses of their own. A test that picked such a block saw it free, and its nodes that listen on all addresses then could not start. They now use ports from 4000 and 5000.

**Tests.** `TestACommitteeKeepsItsPortsWhileItsNodesAreDownHoweverItCameByThem`, which fails without the first fix, and `TestCallersAtOnceGetDifferentBlocks`, in `app/local`. The other two fixes have no test of their own.

**The cost.** `up` listens on the last port of its block.

## `make fuzz` failed with only "context deadline exceeded"

**The cause** is a race in Go's fuzzing driver. When the time is up it compares the error with that of its workers' context, which may not have been told yet, and then reports its own deadline as a failure.
An empty fuzzer that ran for 150 ms failed so 9 times in at most 400 runs.

**The fix.** `tools/fuzz/run` passes a fuzzer whose failure says that line and nothing else. In the driver any real failure takes that error's place, so none is hidden.

**Test.** `TestAFuzzerPassesIfOnlyItsTimeRanOut`, in `tools/fuzz`.

## The test of abuse failed on a starved machine

**How it showed.** At a load of over 400, no attacker was told `busy` in its six seconds, which `TestLong_LiesAndAbuseCostTimeButNoPromise` demands as proof that the attack happened.

**The cause.** A flood lasted for a time, with 64 callers that each wait for their answer. A device may send about 100 commands at once, so at a slow enough node they never use up its allowance.

**The fix.** If the node has not given the replies that show a flood's effect when its time is up, the flood goes on for up to a minute, with up to eight times the callers.
The test's demands are unchanged, and so is any run in which it passed.

**Test.** `TestAFloodGoesOnUntilItHasHadItsEffect`, in `lab/abuse`, against a stand-in for a starved node. We did not bring the machine to that load again.

**Second reader.** The tests of the flood and of a committee's ports failed with their fixes taken out; that of the fuzzer's script was only run. The test of abuse is as strict about promises: a flood is unchanged until its time is up, and only then grows. Its proof that the attack happened may now come from after that time.
