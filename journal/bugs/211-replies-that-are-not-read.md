Status: fixed

Found by: the review of 13a9591.

# 211: a peer that does not read holds 347 MiB

**Cause.** A node kept one reply, of up to 16 MiB, for each of a peer's 24 links.

**Fix.** Once 48 MiB of replies to one peer have yet to leave, it gets an error in place of any further one of over 1 MiB.

**Test.** `TestLong_APeerThatDoesNotReadHoldsOnlyAFewReplies`.

**Cost.** An honest peer that had more than three of the largest replies on their way from one node would have to ask again.

**Second reader.** The test failed with the bound taken out. By reading, a liar cannot use the refusals to have blocks read from the disk any faster, since its calls are paced before the reply is made.
