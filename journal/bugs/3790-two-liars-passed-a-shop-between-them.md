Status: fixed

Found by: [the review of the door](../review-of-the-door.md), with liars whose ways were drawn at random.

# 3790: Two liars passed a shop between them

**How it showed.** Two lying nodes may delay a payee's hand-ins by 110 s. With the worst luck in its choice of nodes, they held a shop of 120 receipts for 121, 156 and 829 s.

**Cause.** There were three.
A node that had no room was asked last for only 30 s, and the other liar can draw a patient visit out for longer than that. The shop then went back to the first, whose third denial passed for the word of f+1 nodes.
An appointment also forgot a node that had kept the shop for long without denying it.
Finally, the bound of 85 s left too little for the second liar, once a large block let the first wait be 48 s. That liar can take 53 s, by answering just in time and dropping what it takes.

**Fix.** An appointment carries the nodes to avoid, and they are asked last throughout the next visit. After one denial, the device is back within 55 s of its first visit.

**Test.** `TestTwoLiarsCannotPassAShopBetweenThem`.

**Cost.** In a crowd, a payee whose first visit took over 7 s may come back sooner than it did. That was not measured on the whole federation.
