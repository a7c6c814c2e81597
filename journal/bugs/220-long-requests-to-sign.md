Status: fixed

Found by: the model that wrote the fixes of 206 and 207, by arithmetic.

# 220: a liar's requests for signatures can hold over 200 MiB

**How it showed.** By arithmetic, while adding up what a node can be made to hold: 512 requests of 256 KiB, and each again once decoded, waiting for a height that is yet to come.

**Fix.** Only 64 of a peer's 512 requests may be longer than 16 KiB.

**Test.** `TestAPeersLongRequestsBeyondTheBoundAreRefusedAndItsShortOnesAreNot`.

**Cost.** A node with more long queries than that under way at one peer is refused there, and asks another.

**Second reader.** The test failed with the bound taken out. By reading, a request that is withdrawn keeps its room until its work has ended.
