Status: fixed

Found by: a model that tested the clients.

# 2435: Two tabs add the same standing order, and neither asks

**How it showed.** Two tabs confirmed one order in the same moment, and each period was paid twice.

**Cause.** The wallet looked for an overlap and added the order in separate turns at its storage.

**Fix.** It does both in one turn.

**Cost.** None was seen.

**Test.** `TestOfEqualStandingOrdersThatAreAddedAtOnceAllButOneAreAskedAbout`.
