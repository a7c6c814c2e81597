Status: fixed

Found by: a second reading of the fixes of 250 and 475.

# 486: A till sent all of a receipt's stretches at every sync, whatever became of them

**How it showed.** A till whose signal lasted for two [stretches](475-a-payees-signal-is-not-always-enough.md) of six sent the same two at each sync, and was never paid.
And a stranger's forged receipt with 300 empty stretches, which fits in QR codes, made a sync take 325 calls. Receipts that need a verdict of their own, and rivals, waited behind them.

**Cause.** An update does not say what became of its hand-ins, and since [250](250-any-member-reads-any-devices-tip.md) a payee could not ask how far its payer's log was confirmed.

**Fix.** A `spends` query may show a stretch, and is told whether the log is confirmed to its end. Handing it in would tell as much. The till starts at the first stretch that is not confirmed, and stops at one that stays so.

**Tests.** `TestAReceiptThatWasPartlyHandedInGoesOnFromThere`, `TestAForgedReceiptsStretchesAreNeitherSentNorKept`, and three more questions in `TestAMemberLearnsNothingOfAStrangersDevices`.

**Cost.** One more rule for a `spends` answer. One more query for each stretch that is sent, and one for each 128 that are passed over.

**Second reader.** The first test fails if the till starts from the first stretch. By reading, the query does not bring back 250: it needs the payer's signature of a stretch that ends at that very number, and tells of no bar.
Any member who holds the stretch can ask, not only the payee, but a hand-in of its receipt tells them as much.
