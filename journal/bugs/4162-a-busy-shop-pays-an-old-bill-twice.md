Status: fixed

Found by: a tester, at e5629717.

# 4162: A busy shop paid an old bill twice, and told of the first payment again

**How it showed.** After 50,000 payments and a grant's lifetime, `serve` paid 8 of 12 old links a second time, with full signal. It also gave the event of an old payment again. With no signal, a device paid a bill again that it had paid a part of itself.

**Cause.** The check put the earlier payment in the table and looked for it there later, but the next sync dropped it in between. The row was taken for news when it was added. And the table spared the device's own part of a bill only if that part was the one whose turn had come.

**Fix.** [What a check has found stays with it,](../dropped-rows.md) and is shown to the table in the transaction that saves the payment. A line that the device has read before makes no event. A bill that the device has paid towards is kept whole. With no signal, a request that is older than the window fails with `unavailable`.

**Cost.** The last of those needs `--anyway` if there is no signal to be had.

**Test.** `TestWhatACheckHasFoundOutlastsTheRowsThatAreDroppedMeanwhile` and `TestACheckThatReliedOnRowsDoesNotPayOnceTheyAreDropped` in `member`, and two stories in `member/testdata/window.txt`.
