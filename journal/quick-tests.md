# Tests that a newcomer can run

**The problem.** On two cores `make test` took over twenty minutes, and sometimes failed. The aim was ten minutes, with no check dropped or loosened.

**The choice.** A test that takes more than about five seconds is named `TestLong_…`. `make test` skips that one pattern and `make test-long` runs it, so the two together run every test, and CI runs both (ed6ddb7).
The commands are also built once, with the same tags as the tests. Before, CometBFT was compiled three times.

| Run | Commit | Result |
|---|---|---|
| A fresh clone with an empty build cache, on two cores of a busy machine | fe74c24 | Passed in 7 min 12 s. |
| Five in a row on 32 cores, kept busy by the simulation, the race detector's run and other tests (load averages of 108 to 256) | db1ef3c | All passed: 123, 156, 128, 82 and 62 s. |
| 32 idle cores, with the modules still to download and no browser installed | 08a8262 | Passed in 86 s. |

**Was anything lost?** Someone who made none of the changes compared the 1,065 tests from before the restructuring with the 1,117 after it, and found five that had become weaker. All five were restored, and none then failed.
One limit stays higher: a receipt may take 1,200 bytes and not 1,100, since its votes are no longer folded together.
