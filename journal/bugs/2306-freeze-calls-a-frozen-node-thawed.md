Status: fixed

Found by: a model that tested the operator's tools.

# 2306: `freeze` said that a frozen node was not frozen

**How it showed.** A node was frozen in epoch 0, and a change of the bylaws ended that epoch. The node stayed frozen, but `freeze 0` answered `"frozen": false`.

**Cause.** A freeze lasts until a recovery, and no other handover lifts it. For an epoch that was over, the command answered without reading the freeze.

**Fix.** It reads the freeze, and says how to lift it.

**Cost.** None.

**Tests.** `TestFreezeSaysWhetherANodeIsStillFrozenAfterItsEpochHasEnded` in `cmd/tallyline-node`.
