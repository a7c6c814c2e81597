# Tests that a newcomer can run

**The problem.** On two cores `make test` took over twenty minutes, and sometimes failed. The aim was ten minutes, with no check dropped or loosened.

**The choice.** A test that takes more than about five seconds is named `TestLong_…`. `make test` skips that one pattern and `make test-long` runs it, so the two together run every test, and CI runs both (ed6ddb7).
The commands are also built once, with the same tags as the tests. Before, CometBFT was compiled three times.

| Run | Commit | Result |
|---|---|---|
| A fresh clone with an empty build cache, on two cores of a busy machine | fe74c24 | Passed in 7 min 12 s. |
| Five in a row on 32 cores, kept busy by the simulation, the race detector's run and other tests (load averages of 108 to 256) | db1ef3c | All passed: 123, 156, 128, 82 and 62 s. |
| 32 idle cores, with the modules still to download and no browser installed | 08a8262 | Passed in 86 s. |

**Was anything lost?** A model that made none of the changes compared the 1,065 tests from before the restructuring with the 1,117 after it, and found five that had become weaker. All five were restored, and none then failed.
One limit stays higher: a receipt may take 1,200 bytes and not 1,100, since its votes are no longer folded together.

## A stall that costs no work

Two tests of a steward's floods once failed if a sync took five seconds, and so failed on a busy machine. Since 3cfb6707 they count blocks and CPU, which a sleep or a held lock does not raise.
We thought of taking the nodes' wait for a processor off the elapsed time. But that is a sum over threads, so the flood itself would excuse any stall, and it leaves out the disk. We did not build it.

Each test now runs a second committee that nobody disturbs, and counts one member's syncs with it, at most ten a second. It fails if 48 go by while one of its own syncs waits.

| `TestLong_OneStewardCannotStallSyncs`, one run each | The slowest sync | Blocks | CPU | Beats | Result |
|---|---|---|---|---|---|
| as it is, on three idle cores | 0.4 s | 5 | 0.13 s | 4 | passes |
| with a planted sleep of 5.1 s under the ledger's lock | 5.3 s | 9 | 0.4 s | 52 | fails, by the beats alone |
| the same, on cores so crowded that an undisturbed sync took 0.8 s | 7.6 s | 5 | 0.37 s | 7 | **passes** |

So it is as strict as the five seconds wherever a sync takes under 100 ms, and the limit stretches with the machine. The other test shares the code, and was not tried with the planted sleep.

## Two tests that run alone

CI failed at bc16295a, on which it had passed an hour before. `TestLong_ANodeThatIsFarBehindKeepsItsBlocksAndItsIndexAcrossASnapshot` ran out of its two minutes.
The nodes' logs show no stall. The set-up's 1,100 blocks took 96 s, the node then voted within 5 s and had its index within 16, and the time ended in the last check.
Under the race detector the test takes 58 s and four cores when it has room. Its profile has no large part of our own. It shared the machine with three other packages, and the load was about 86.
The same test had run out of time in three earlier runs, and we were wrong to leave it because later runs passed.

We weighed a longer limit, a smaller set-up, and running it without the detector. Each asks less of it. So `make test-long` now runs it by itself, unchanged.
`TestLong_ANodeGoesOnFromALiarsCertificateOnlyOnceItHasStoredIt` joins it, since it too needs many blocks in a row, and once ran out of time at a load of 280.

That treated only the symptom. Both run beside the others again, since [2002](bugs/2002-one-deadline-for-a-whole-test.md) gave each step its own limit.
