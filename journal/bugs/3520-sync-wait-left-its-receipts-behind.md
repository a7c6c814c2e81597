Status: fixed

Found by: a model that had not written the code, by reading and then a test.

# 3520: `sync --wait` could end with its receipts not handed in

**How it showed.** In a rush, a shop was put off, and its account then earned enough to change its grant. It came back, was put off again, and refilled. The visit ended with no receipt handed in, but not as one that was put off.
So `sync --wait` stopped, with success, and said "Still waiting for 2 receipts". A wallet came back after 15 s, and lost its count of visits. No release had this.

**Cause.** The read after that refill goes to another node. If that had room, its word took the place of the refusal, though the visit hands in nothing after that read.

**Fix.** Both reads that follow a refusal now go through one function, which keeps the refusal.

**Test.** `TestAReturnThatIsPutOffAndThenRefillsIsStillPutOff`, in `client`.
