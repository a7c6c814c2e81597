Status: fixed

Found by: the model that attacked the fix of 268, at a487dbf7.

# 253: The console and the dashboard claimed more than they knew, when links were broken

**How it showed.** With four links broken and a node down, the console said "Syncs are waiting" while all twelve succeeded. The dashboard's "Nodes to spare" was 1 where `status` gave 0.

**Cause.** The console counts nodes that are ready, and the panel counts the calls that each node can make. Neither sees all the links, as `status` does.

**Fix.** Only the words changed. The console says that syncs may be waiting, and names `status`. The panel's title says what it counts. Neither works out what is to spare.

**Test.** `TestLong_TheConsoleSaysThatNodesHaveStoppedOnProofOfALoss` holds the console's words. No test holds the panel's title.

**Cost.** In a real outage the console is less sure than it was.

**Tester.** At eaafd0e3, with four links broken and a node down, the console in Chromium said that syncs may be waiting and named `status`, while all twelve syncs succeeded. Its test passes; it was not run with the fix taken out. No document still uses the panel's old title. Grafana was not run.
