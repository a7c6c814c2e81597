Status: fixed

Found by: a model, as second reader of the fix of 343.

# 860: A draft for an account that had just been opened could be void from the start

**How it showed.** In tests of the console and of a file's drafting, the nodes had applied the block that opened an account, but got its certificate two seconds after whoever had confirmed it.
A draft for that account named the block before, and was superseded once it had been signed. It was not seen with running nodes. A member's or a steward's direct order was never harmed, since it is signed again.

**Cause.** Since [343](343-the-same-recovery-made-twice.md) an order is void for a number that is newer than its block. The highest certificate that a quorum shows can be older than one that a single node has given out.

**Fix.** A draft waits for a certificate as high as any of those nodes says that it has applied. An honest one among them has signed whatever was confirmed, and so has applied it.
The wait is bounded, since a liar can claim any height, and a draft needs no network. So if no quorum answers and certifies within five seconds, the draft names the newest block that was shown, as a read does ([404](404-stale-reads.md)), and the ledger refuses it if that matters.

**Test.** `TestADraftForAnAccountThatHasJustBeenOpenedIsGoodThoughTheNodesLag`. It fails without the fix.

**Cost.** On a busy ledger a draft takes a quarter of a second longer, and a liar can make it five seconds. No format changed.

**Second reader.** Its test fails with the fix taken out. Read the wait as it was merged with the others in `client.go`, against a liar's height and a draft with no network. It is bounded, and nothing was found.
