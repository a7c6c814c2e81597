Status: fixed

Found by: the model that attacked the fix of 876, at 4339ddbb.

# 899: Retiring paid a refused payment, and said that it had never arrived

**How it showed.** In the story of [876](876-a-refusal-outlives-a-loss.md), the member ran `device retire` in place of `sync`. That paid the shop 30.00, and printed "Not paid" for it.

**Cause.** Retiring asked about the payments that were in doubt before it handed them over, and not afterwards.

**Fix.** It asks again as its last step, also if it stops at receipts that wait, but not if it ends with another error.

**Test.** `TestRetiringTakesBackTheRefusalOfAPaymentThatItHandsOver`, `TestRetiringTakesBackARefusalThoughItStopsAtAReceiptThatWaits` and `TestRetiringTakesBackARefusalThoughTheLossTookTheGrantToo` fail without the fix. With the finder's script all three payments are now confirmed.

**Cost.** One more read, only if some payment is in doubt.

**What failed on the way.** The first fix asked only after a hand-over with no error, and a tester showed that a lost grant gives one. The second asked only once retiring had succeeded, as another showed. It also hid a disk error in that last step, which `TestLong_AWorkflowThatFailsAtAnyStepSaysSoAndCanBeRepeated` caught. A payment that still waits for credit keeps its old notice.

**Tester.** A tester attacked the fix on seven real nodes at e4696499. The reported story now ends with the payments confirmed and no notice, also with `--anyway` and on a second retirement; a refusal that was still true stayed, and the test fails with the fix taken out. But if the device had one refill after the backup, `device retire` still pays the shop 30.00 and prints "Not paid" for it, three times of three. A later sync mends that.
That has since been mended, as said above.

A second tester attacked the second version on seven real nodes at 7f668970. The payments ended confirmed, with no notice, after a refill that the loss took, on a second retirement, with `--anyway`, after `device lost`, and after twenty attempts to kill it on the way; a refusal that was still true stayed, and the new test fails with the change taken out. But if the device also holds a receipt that cannot be paid yet, `device retire` stops at `receipts_waiting` with the shop paid 30.00, and prints "Not paid" for it, six times of six. The first version got that case right, and a later sync mends it. That too has been mended.

A third tester attacked the third version on seven real nodes at d5399f5d. When retiring stopped at a waiting receipt, the payments ended confirmed with no "Not paid" notice, six times of six, and also after `device lost`, after fifteen attempts to kill it, in a race with the shop, and for a payment that had bounced; refusals that were still true stayed, and the new test fails with the change taken out. One narrower case remains, which the first version had too: if a later payment needs the grant that the loss took, `device retire` ends with `ahead`, and a second run pays an earlier payment that had bounced, yet prints "Not paid" for it, five times of five. A third run takes that back, and `sync` in place of retiring gets it right. That case went with [the table of sales](../table-of-sales.md): a notice is no longer shown while a loss has put its refusal in doubt, however retiring ends.
