Status: fixed

Found by: a model's review of the real programs.

# 1600: A flipped bit could cost a till a receipt

**Cause.** A receipt had one copy, and no checksum covered bbolt's own structure.

**Fix.** [A spare copy, and a check of the layout](../table-of-sales.md#damage), where the limits of that check are too.

**Test.** `TestLong_NoFlippedBitCostsATillAReceipt`, `TestATillKeepsItsReceiptsThoughAnyPageOfItsTableIsWiped` and `TestAWalletKeepsItsReceiptsThoughAnyPageIsDamaged`.
