Status: fixed

Found by: a model, as second reader of the fix of 475.

# 487: A till kept a forged receipt's stretches for good

**How it showed.** A forgery that names an unknown committee can claim any grant, and so have any number of [stretches](475-a-payees-signal-is-not-always-enough.md). The till still had all 300 of one after it was refused.
A refused receipt is never dropped, and every command reads the whole record. A rival kept its stretches too, though they are never sent.

**Fix.** A receipt that is refused as forged, or as from an unknown device, keeps only its own hand-in. So does a rival.
Until a sync refuses it, a forgery is kept whole, since the till cannot tell it from an honest receipt. The room that it takes is in proportion to the text that the payee chose to receive.

**Tests.** `TestAForgedReceiptsStretchesAreNeitherSentNorKept` and `TestARivalIsKeptWithoutItsStretches`. **Cost.** None.

**Second reader.** Both tests fail without the fix. By reading, nothing sends the stretches that are dropped. What a forgery takes until it is refused was [489](489-nothing-bounds-a-forged-receipt.md).
