Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1360: Notes were refused, or cut without a word

**How it showed.** A note of 15 Hindi letters was refused, and so was "Reparación del tractor de Muñoz", though the field took 32 letters. A printed code's note was cut to 25 bytes, and a sale's to 64.

**Cause.** The fields counted letters, and the entry counted bytes of UTF-8. Three functions cut a text to fit.

**Fix.** Under version 2 a long note has [a denser form](../smaller-entries.md#long-notes). One function, `device.Fitting`, says what fits, and the fields count down by it. A note that does not fit is refused.
Only a scanned code's note is ever cut, since its payer cannot shorten it, and the payer is then told.

**Tests.** `TestANotesFieldTakesJustWhatItSaysAndKeepsAllOfIt` in `web/internal/wallet`, and `TestLong_ATillOfTheFirstReleaseKeepsAndSettlesTodaysReceipts` in `e2e`, which builds the released program.
