Status: earlier release

Found by: the model that fixed [2019](2019-printed-codes-share-their-prices.md).

# 2424: Codes that earlier releases printed are not held to their prices

**How it shows.** Release 2.0.0 printed codes for 6.00 and 60.00 under one note. A payment of 6.00 on the dearer code is good. A code from 1.0.0 takes any amount. The till does show what was paid.

**Cause.** A payer copies only the note and the till's number, and release 1.0.0 kept no prices.

**Why no fix is possible.** A payment of 6.00 has the same bytes whichever of the two codes it answers, so the till must judge both alike. Doubting it would doubt every honest payer of the cheaper code. Printing the codes again mends it.

**Test.** `TestCodesThatVersionTwoPrintedWithOneNoteAreHeldToTheirPrices`, which is expected to fail.

**Second reader.** The argument holds for both releases. It covers only an amount that is the price of another code with the same note, or any amount if one of those codes had no price. The till already doubts every other amount, in `priceFor`, so no part was left to fix.
