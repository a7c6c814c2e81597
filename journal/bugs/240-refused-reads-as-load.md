Status: fixed

Found by: a model, as second reader of the fix of 206.

# 240: with two nodes down, one member's refused reads count as load

**How it showed.** A second reader of [206](206-three-refusals.md) killed two of seven nodes, and sent a query that was about to expire, with a hand-in. The hand-in's block made it expire, so four peers refused to sign.
The node then waited 10 s for the other two, and counted the read as load all the while. By arithmetic, one member's allowance keeps 500 such reads under way at each node, which then lets in 16 callers a second and takes no hand-ins.

**Cause.** Since the fix of 206, f+1 refusals no longer end a read.

**Fix.** They end its counting as load. While at most f peers are silent or lying, a read cannot be left waiting for them without that many refusals.

**Test.** `TestLong_ReadsThatHonestPeersHaveRefusedAreNoLoad`.

**Cost.** While f+1 peers refuse everything, a node's reads do not slow its door. Each account's allowance and the door's places still bound them.

**Second reader.** The test failed with the fix taken out. By reading, with two silent peers of six, a read that lacks its two signatures has had three refusals.
