Status: open

# 435: A device that was reported lost, and has not heard, still acts as the account's oldest

**How it shows.** A member replaces the oldest device, and somebody goes on using it with no signal. It and its successor both call good a receipt that names no device.
By the same cause both could refund such a payment; that was read, and not run. Payments that answer requests name their till, and are not affected.

**Cause.** This is what is left of [408](408-good-at-two-devices.md) and [403](403-refunded-twice.md). The old device cannot tell being replaced from having no signal.

**Why it is open.** With no message between the two, only a lease can part them: the old device stops some time after its last sync, and the new one waits as long before it starts.
A lease of a grant's lifetime would leave every member who replaces a phone unable to call typed payments good for two weeks, and a short one would do the same to stalls with no signal. We did not build it.
`device retire` on the old device, or one sync of it, ends the overlap.

**Test.** `TestADeviceThatWasReportedLostAndItsSuccessorDoNotBothCallAReceiptGood`, which is expected to fail.

**Second reader.** The argument holds: the old device cannot tell the two cases apart, so only a lease would close it. A double refund did not need the old device to be used after its loss, though; that part is fixed as [461](461-refunded-before-it-was-lost.md).
