Status: fixed

Found by: the review of 13a9591.

# 121: a paused engine leaked a place for each of a peer's sessions

**How it showed.** While an engine waited for certificates, a liar filled its queue. An honest peer that kept restarting was then shut out on every topic, after 47 restarts.

**Cause.** A session waited inside CometBFT for room in that queue, which the end of its link could not interrupt. It kept one of the 48 places that the mesh has for a peer.

**Fix.** Once the queue is full, a session waits outside CometBFT until the engine is no longer paused, or its link ends. Only the sessions that were racing for the last places can still wait inside, once in a pause.

**Test.** `TestLong_APausedEngineDoesNotShutOutAPeerThatKeepsRestarting` in `internal/consensus/comet`.

**Cost.** None known.

**Second reader.** Without the fix the peer was shut out after 47 restarts. The test itself had a data race, in marking the liar, which failed twelve others beside it; that is mended.
