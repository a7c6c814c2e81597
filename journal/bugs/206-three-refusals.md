Status: fixed

Found by: the review of 13a9591.

# 206: three refusals end a read that three peers would sign

**How it showed.** With two liars and one node that was catching up, 561 of 600 reads failed.

**Cause.** A node gave up after f+1 refusals, reasoning that an honest peer had refused and so the rest would too. An honest peer also refuses while it catches up, and refusers are quickest, so they were asked first.

**Fix.** It gives up only when too few peers are left to sign.

**Test.** `TestThreeRefusalsDoNotEndAReadThatThreePeersWouldSign`.

**Cost.** A query that every peer refuses is shown to five or six of them, not three or four. If some refuse and the rest are silent, the node says so after its 10 s, and not at once.

**Second reader.** The test failed with the fix taken out. The longer wait let one member make nodes look full while two were down: see [240](240-refused-reads-as-load.md).
