Status: fixed

Found by: reading the code after 970; the reader is not recorded.

# 971: a damaged block was never mended where a message took a second

**How it showed.** By reading, after [970](970-links-drop-on-a-slow-network.md). Then a node whose peers took 6 s to answer tried for two minutes to mend a block, and failed. It was not tried with whole nodes.

**Cause.** The question that goes to all peers, for a block's digest or for a rival handover, had 5 s. On a new link it takes three round trips, and giving up closes the link, so every try began afresh.

**Fix.** Each time that a question runs out of time, the next of its kind has 5 s more, up to 40 s. It is 5 s again once enough peers have agreed.

**Test.** `TestLong_ADamagedBlockIsMendedFromPeersThatTakeSixSecondsToAnswer`. It fails without the fix.

**Cost.** While too few peers agree, a silent liar can make each try last 40 s and not 5. A node that was shown a lost handover may turn from it that much later. No format changed.

**Second reader.** An answer to one question took away the other's extra time, which was [973](973-one-question-took-anothers-extra-time.md). By reading, a liar can neither take that time away nor add to it while f+1 honest peers agree, since the question ends with their answers.
