Status: open

Found by: the simulation.

# 2074: seed 4430263 halts

At d2daf9ed, a change of committee on a slow network ran out of time. [1540](1540-newcomers-dial-at-every-step.md) fixed that.

A seed gives another run once the code changes, and this one now fails in another way. After partitions and power cuts, a recovery with a rival order does not finish. The two liars are in epoch 1, and the five honest nodes stay frozen in epoch 0. Four honest nodes signed the handover, and only the liars have enough signatures. The simulated stewards then ordered no second recovery; whether that is the whole cause is not known.

**Test.** `make sim FIRST=4430263 SEEDS=1` shows it, at ed8c73ae. It has no test that is marked as expected to fail.
