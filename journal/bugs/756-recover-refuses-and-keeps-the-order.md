Status: fixed

Found by: a model that tested the operator's tools, by reading.

# 756: `recover` seemed to refuse an order that it kept

**How it showed.** `tallyline-node recover` exited with `too_few_archives`, and the runbook called that a refusal. But the node had the order, and would confirm nothing more in its epoch. Nothing said so.

**Cause.** The command saves the order, and then passed on the message that was written for the stewards' command, which does refuse.

**Fix.** The message and the runbook say that the node has the order. It is still saved: the count of archives rests on the nodes' own word, so liars must not be able to keep an order out,
and `--restored` is saved with it.

**Test.** `TestTheRunbookRecoversFromLostEnginesAndThenFromLostArchives`, in `e2e`.

**Cost.** None.

**Tester.** On a real committee of four with two archives wiped, `recover` failed with `too_few_archives` and said that the node has the order. The node then said `recovering`, also after a kill, and the stewards' command wrote no draft, as the runbook now says. The test fails without the fix, as stated, and the change only adds demands to it.
