Status: fixed

Found by: the review of 13a9591.

# 402: A `pay` that saved and could not print paid again when it was run again

**How it showed.** With its output on a closed pipe or a full disk, `pay` failed, and a second run paid a second time. Such a `receive` then called the receipt a replay. If the last fsync failed, a payment that was made failed just as one that was not.

**Cause.** Nothing recorded that the answer had been shown.

**Fix.** `pay`, `refund` and `receive` name what they were asked with a ticket. The device saves the answer under it, in the same record as the payment or the receipt, and drops it once it has been printed.
Until then the same command gives that answer again, marked `repeated`. No clock is involved. Equal commands take turns on a lock file, so a live one's answer is not taken for a lost one.
A write that fails after the point at which it may count has the code `maybe_saved`.

A command that is killed after it has printed all of its answer, and recorded that, is done. The wallet has no ticket: it lists the payment and its receipt when it is opened again.

**Tests.** `TestAPaymentWhoseReceiptWasNeverPrintedIsNotMadeAgain`, `TestAReceiptWhoseVerdictWasNeverPrintedIsNotCalledAReplay`, `TestAnAnswerThatWasNeverPrintedIsGivenOnceWhateverHappensMeanwhile`,
`TestEqualPaymentsThatRunAtOnceAreEachMade`, `TestAPaymentThatFailsIsNotMadeOrElseSaysThatItMayBe`.

**Test whose demands changed.** The review's form of the last compared two messages. It now demands `maybe_saved` and a kept answer for every failure that saved the payment.

**Cost.** Each of the three commands writes a second record, and the device's records have a new kind of part. A member who never reruns a failed `pay`, and later makes an equal one, is shown the old one first, with its date.

**Second reader.** Without the kept answer, the two tests of unprinted answers fail as stated, and the changed test is stricter than the review's. The wallet could still call a saved payment failed, which is [464](464-wallet-died-as-it-paid.md). By reading, an equal payment is taken for a repeat only after a command that failed or was killed, and the answer then says so.
