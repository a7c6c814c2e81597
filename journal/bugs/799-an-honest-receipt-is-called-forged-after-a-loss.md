Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 799: The first receipt that brought a till news of an accepted loss was called forged

**How it showed.** Device 2 paid a shop, and was lost in an accepted loss. A new device got the number 2, and bought from the same till, which had not synced since.
The till refused its payment 2:1 as `forked`, though the payer was charged and the shop was paid. Shown again, the receipt was good.

**Cause.** The till searched its history, and only then followed the receipt's handovers. So it judged by lines that the loss had made void.

**Fix.** A till follows the handovers before it judges anything. Receiving, paying, and adding up what is unpaid or refunded all ask, in their turn at the storage,
whether a loss has been accepted since the lines were written. A request brings no handovers, but another process or tab can, and a refund could then go by a lost line.
The device's role is read early too, but no handover changes it.

**Tests.** `TestAReceiptThatBringsNewsOfALossIsNotJudgedByTheLinesFromBeforeIt`, `TestARefundIsNotJudgedByLinesFromBeforeALossThatAnotherProcessHasHeardOf`.

**Cost.** None.

**Tester.** On seven real nodes, the first receipt to bring news of a loss was good, on the command line and in Chromium, and a repeat when shown again. Each of the two tests fails, for the stated reason, when its check is taken out. A reused device number can still get an honest receipt doubted, through the counted parts of bug 795's fix (bug 817). The race with another process was tried only by its test.
