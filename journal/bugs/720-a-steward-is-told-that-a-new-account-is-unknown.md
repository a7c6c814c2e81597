Status: fixed

Found by: not recorded. It showed in a test of the client.

# 720: A steward could be told that an account which had been opened did not exist

**How it showed.** In a test of the client, two liars and a node that was behind showed a height from before the opening, and the other four took six seconds. The steward's read got `unknown_account`. It was not tried with running nodes.

**Cause.** Nodes answered as of the old height. [617](617-a-new-device-is-told-it-is-unknown.md) mended that for members, but a steward may ask about any number, and so cannot tell an old height from a wrong number.

**Fix.** A node can. It refuses a steward's query with `stale_height` if it has the account now, and lacked it at that height. A quorum has applied the opening, so no quorum says `unknown_account`. The client then looks for a newer height.

**Test.** `TestAStewardIsNotToldThatANewAccountIsUnknownFromAnOldHeight`. It fails without the fix.

**Cost.** If no newer height is found, the read waits, and ends as `unavailable` ([772](772-a-read-is-refused-for-an-old-time.md)). A list or a search is still as of its height, as [404](404-stale-reads.md) says. No format changed.

**Second reader.** The test failed without the fix. By reading, the check adds no walk of the past under the ledger's lock, and a steward's statement of such an account is empty, as of its height.
