Status: fixed

Found by: the review of 13a9591, by reading.

# 213: a panic while serving a caller is logged where nobody sees it

**Cause.** Found by reading. `net/http` survives a handler's panic and logs it, but it logged failed handshakes in the same way, so all went to the debug level.

**Fix.** It no longer hears of handshakes, since [the door makes them](201-memory-beneath-the-parsers.md), and what it logs is an error. Such a line in a node's log fails a run of the lab,
and the tests of `internal/node`, `e2e` and the browsers that use their shared helpers to start a committee.

**Test.** `TestAPanicIsLoggedAsAnErrorAndAFailedHandshakeIsNot`.

**Cost.** None.

**Second reader.** The test failed with the level put back to debug.
