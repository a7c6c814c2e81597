Status: fixed

Found by: a model, as second reader of the fix of 631.

# 832: The lab's check cut the skew from a slow clock's grant

**How it showed.** In a made-up record, the committee was 10 s ahead, within the record's skew, and took 30 s to order a request. A slow clock was then put right, and its device paid just before the ledger's expiry.
The check said `refuses_expired`. No run sets a skew today.

**Cause.** It believes a recorded expiry only up to a lifetime from the answer, which leaves out the skew. That was hidden while it [added the skew to every expiry](631-the-lab-ends-a-slow-clocks-grant-early.md).

**Fix.** It believes it up to a lifetime and the skew. Where the skew is 0, nothing changes.

**Test.** `TestASlowClockMayPayUntilTheExpiryOfACommitteeThatIsAheadByTheSkew` failed before. It also demands that a payment after that expiry be caught.

**Cost.** None.

**Second reader.** Without the change its test fails, accusing the honest device. By reading, the check is as strict as before where the skew is 0, and otherwise the change allows nothing past the recorded expiry.
