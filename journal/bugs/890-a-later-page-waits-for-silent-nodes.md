Status: fixed

Found by: a model, as second reader of the fix of 772.

# 890: A later page of a read waited for three silent nodes

**How it showed.** A second reader of [772](772-a-read-is-refused-for-an-old-time.md) showed it in a test of the client. The ledger goes on, but three nodes are silent to one reader.
A statement whose height had become too old ended as `unavailable` within the console's 20 s, though four nodes showed a higher one. It was not tried with running nodes.

**Cause.** Since 772, a height was called too old only once a quorum had shown its certificates, or every node had answered or failed. That is right for a read at a named height, which ends there. A later page only moves on.

**Fix.** A read that may move on does so after one wait for slow nodes, if it then knows of a higher block.

**Test.** `TestALaterPageMovesOnFromAnOldHeightThoughThreeNodesAreSilent`. It fails without the fix.

**Cost.** None beyond 772's. With three nodes silent, a read at a named height that is too old, such as an export's page, may still end as `unavailable` and not `stale_height`. No format changed.

**Second reader.** The test failed without the fix. By reading, only reads that could already move on are affected, they move only to a higher certified height, and a signed read at a named height waits as before.
