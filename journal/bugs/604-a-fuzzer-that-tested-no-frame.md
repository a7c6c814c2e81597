Status: fixed

Found by: the review of 13a9591, with that fuzzer.

# 604: the fuzzer of links never tested a whole frame

**How it showed.** `FuzzWhatArrivesOnALinkIsBounded` panicked in its own harness at the first whole frame.

**Cause.** Its link had no `liveness.peer`. That went unseen because its seed had an old version of the wire format, and so ended at the greeting.

**Fix.** The link is whole, the seed takes the present version, and the fuzzer fails unless the seed's message arrives. The input that showed it is in `internal/peer/testdata`.

**Cost.** None.

**Second reader.** The fuzzer panicked again with `liveness.peer` taken out, and passed 70,000 inputs with it.
