Status: fixed

Found by: a model, as second reader of the fix of 672.

# 822: A recall is given up at once if its first caller waited long

**How it showed.** In a test of one node's admission, a stranger's copy waited 14 s for a place. The sender's own then shared its recall, and was turned away within two seconds.
By reading, a stranger who keeps her own line that long could do so again and again on a slow committee. Such recalls also gave up their places while they were still with the engine, so more than 256 could be under way.

**Cause.** A request is given up 15 s after it arrived, and a recall was dated by the copy that had waited for it.

**Fix.** A recall's time begins when it gets its place.

**Test.** `TestARecallThatWaitedLongStillHasTimeToBeConfirmed`, in `internal/node/admission`.

**Cost.** The node's measures of time leave out the wait in that line.

**Second reader.** Its test fails without the fix, for the stated reason. Reading found no other way to the same harm.
