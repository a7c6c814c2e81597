Status: fixed

Found by: the model that attacked the undoing of 994's fix, at 5ceb95e7.

# 879: A copy gave a false reason for a payment that had bounced

**How it showed.** A phone paid an account that did not exist, was backed up, paid again and synced. The backup synced, and said that another copy had used the number of the first payment. That very payment had been confirmed, and had bounced (2 of 2 on real nodes).

**Cause.** Since [997](997-wrong-answers-after-a-named-honour.md) a device keeps the reason with the refusal. But an older rule overrode it, and blamed a copy for any refusal beyond what the device had as confirmed.

**Fix.** That rule is gone. A copy still makes no receipt for such a payment.

**Test.** `TestACopySaysThatAPaymentBouncedOnlyIfThatVeryPaymentDid` in `client`.

**Cost.** In a record that was written before 997's fix, a payment that had lost its number to a copy now reads as one that bounced. It is refused either way, and no such build was released.

**What failed on the way.** Nothing.

**Tester.** A tester ran two backups of one phone on real nodes at 4339ddbb, before and after an accepted loss. The one whose very payment had bounced said so, the one whose number was taken blamed the other copy, and after a sync neither gave a receipt. The test fails with either changed line put back. Nothing broke in this fix.
