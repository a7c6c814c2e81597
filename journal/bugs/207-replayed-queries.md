Status: fixed

Found by: the review of 13a9591.

# 207: a liar locks a member out of reads by replaying its queries

**How it showed.** A liar that was asked to sign an answer sent the query back to the node that had asked, with padding, until the member's allowance was used up. A steward's 32 places could go the same way.

**Cause.** The request for a signature carried the caller's own.

**Fix.** It carries zeros in that place, and a peer does not check them. It still checks that the query names the node that asks, and that its key may read what it asks for.

**Tests.** `TestLong_ALiarCannotUseUpAMembersReadsWithCopies`, `TestAPeerIsNotShownTheCallersSignature`.

**Cost.** A change between peers: an older build refuses these requests. A seated liar can now have true answers signed that nobody asked for. It could read them from its own ledger anyway,
and the work comes out of its own share of the queue, or for a steward's key out of half of that key's.

**Second reader.** Both tests failed with the signature put back. Reading what a liar can now have signed found only true answers, at heights that the signer has reached, though not always certified ones; a member could already ask for those.
