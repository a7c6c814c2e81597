Status: fixed

Found by: the review of 13a9591, with a test and the outside check, seed 73426.

# 422: After an accepted loss, a log of over 1,500 spends was never confirmed

**How it showed.** With ample credit, 1,500 spends whose grant had been lost were confirmed, and 1,501 never were.

**Cause.** A segment that was not the log's last asked for no grant, so the device never won back the one that its spends waited for.

**Fix.** Every segment carries a request until a grant covers the whole log. The protocol's specification says so, and the client of the check from outside does the same.

**Tests.** `TestALongLogIsConfirmedAfterItsGrantWasLost`, `TestALongLogIsConfirmedAfterALossThoughItsGrantWasSurrendered`. The check from outside, with `73426 12 --disaster restore_7`, was run once more, and every promise held.

**Cost.** A device with a long log and no grant makes a request with each segment.

**Second reader.** Without the fix both tests fail as stated. The change to `checks/protocol/market.py` makes its client follow the same rule, and alters no limit, timing, seed or judgement. The check from outside was not run again.
