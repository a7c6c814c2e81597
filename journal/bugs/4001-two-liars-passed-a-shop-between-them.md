Status: fixed

Found by: a model, by random plots, in [the review of the final fixes](../review-of-the-final-fixes.md).

# 4001: Two liars could pass a shop between them for as long as it had receipts

**How it showed.** In a rush, two liars each took four hand-ins at a time, and answered in 7.9 s. On a line whose handshakes take 1.5 s or more, a shop with the worst luck handed in all its 120 receipts to them, in over four minutes. On a quick line it took over eight, if the liars hung up after each answer and were slow to shake hands again. Nothing was lost. No release had this.

**Cause.** A node that has [had its stay](3480-a-slow-liar-doled-out-its-room.md) was asked last for 30 s, and the other liar's stay could be longer than that. On a slow line a stay was 20 handshakes, or up to two minutes, which broke the promise by itself.

**Fix.** A stay is 16 s on every line, and the node is then asked last for 85 s. The same shops now settle in 60 to 95 s.

**Cost.** A long hand-in on a slow line makes one more handshake for every 16 s or more. By arithmetic that adds up to a fifth to its time if a handshake takes 3 s, and up to two fifths if it takes 6 s. It was not measured on a real line.

**Test.** `TestTwoLiarsCannotPassAShopBetweenThemOnASlowLineOrByHangingUp`, in `client`.
