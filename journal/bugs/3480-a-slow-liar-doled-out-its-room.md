Status: fixed

Found by: a model that had not written the code, by a test.

# 3480: A slow liar could keep a busy shop for minutes, by doling out its room

**How it showed.** In a rush, one liar put a shop off. When the shop came back, a second took four hand-ins at a time, and answered each query in 8 s. The shop's 200 receipts took 7 to 9 minutes to settle, and more would have taken longer. A liar that took all and dropped them cost 3 minutes. No release had this.

**Cause.** A device left a node only if that denied it room or was overdue, and a device that a timer has brought back waits 8 s for each answer.

**Fix.** Once a node has taken 16 s in all over a client's hand-ins, the client asks it last. An answer that was already on its way does not undo that. On a slow line that is 20 handshakes, if those take longer. The same shop now settles within 39 s.

**Test.** `TestTwoSlowLiarsHoldABusyShopUpFor110SecondsAtMost`, in `client`.

**Cost.** A long hand-in to honest nodes makes one more connection for every 16 s.
