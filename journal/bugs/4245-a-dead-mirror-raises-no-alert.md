Status: fixed

Found by: a tester, at e5629717.

# 4245: After an accepted loss, a dead mirror raised no alert

**How it showed.** The mirror exited with `rolled_back`, as it should. Its lag stayed 0 on every node, until the ledger had passed the mirror's old height.

**Cause.** A node remembered the highest block that the mirror had ever shown.

**Fix.** A mirror that does not answer has shown nothing, so its lag starts then.

**Test.** `TestAMirrorThatStopsAnsweringLagsThoughItWasAhead`, in `internal/node/mirror`.
