Status: fixed

Found by: a model, in [the review of the last changes](../review-of-the-last-changes.md).

# 3810: A slow line passed for a great crowd

**How it showed.** A shop's handshakes took 3 s, where 150 ms was usual. One liar said that it had no room, in a rush with no crowd. The other six had plenty, but the shop hung up on them for three minutes. Its receipts settled after 216 s, and the promise is 110 s.

**Cause.** A slow refill counted as a sign of a great crowd, and the same slow line then made every knock fail.

**Fix.** Only a block of 250 commands or more shows a great crowd. A slow refill still lengthens the time away, within its bounds.

**Test.** `TestASlowLineIsNotTakenForAGreatCrowd`, in `client`.

**Cost.** A payee whose refill was slow, but in a small block, queues when it comes back. We have not measured that on the whole federation.
