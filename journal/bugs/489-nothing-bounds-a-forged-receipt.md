Status: fixed

Found by: a model, as second reader of the fix of 487.

# 489: Nothing bounded a forged receipt that a till read and kept

**How it showed.** Anyone can make a receipt that names an unknown committee and claims the largest grant. From its first few hundred bytes, `LongestReceipt` allowed it 198 TB, which was all that bounded what `receive` read of a file or of its standard input.
A till kept 2.6 MB of one until its next sync. A member with a true grant could do the same with some 180 bytes for each 0.01 of it, in every receipt.

**Cause.** Only its grant bounds a receipt's [stretches](475-a-payees-signal-is-not-always-enough.md), and a till took them all at once.

**Fix.** A fixed bound would cost an honest payee its payment, so a till takes a long receipt a piece at a time. It reads the text as a stream, and stops at 8 MiB of stretches, or 16.25 MiB of text, whatever the grant says.
It keeps 8 MiB for all the open receipts of one key, and 1 MiB for all those that it cannot check. Each receipt may have 256 KiB even so, so that nobody can crowd out one that came as QR codes.
A receipt that does not fit [waits](490-a-short-receipt-behind-a-refused-one.md) as `too_long`, and the till says to keep its text. Once the ledger has confirmed the piece, it waits as `needs_rest`, and the same text gives the next. The stretches that are skipped then are read but not held, and the ledger has confirmed as many.
A refused receipt keeps no stretches, whatever the reason. The wallet's program reads a pasted text from the browser in the same way. The command line reads at most 128 MiB of a picture.

The number of receipts has no bound, and can have none: a till cannot tell the next one from an honest payer's, who has been charged. Each takes an act of the payee's.
A paid receipt's stretches stay on the shelf for a grant's lifetime, as before. The browser itself holds whatever its user pastes.

**Tests.** `TestAStrangerCannotMakeATillReadAndKeepAsMuchAsHeLikes`, `TestLong_ATillStopsReadingAnEndlessReceipt`, `TestLong_NobodyFillsATillOrTakesAnothersRoom`, `TestLong_ATillTakesEveryStretchOfAReceiptThatIsLongerThanItReadsAtOnce`,
`TestLong_AnHonestReceiptSettlesThoughATillHasNoRoomForIt` and `TestLong_TheWalletSaysWhyAReceiptWaitsAndTakesItsLongText`.
A true receipt of 470,000 payments, 25 MB of text, was paid in three pieces against a simulated committee. That run is too slow to keep as a test.

**Cost.** An honest receipt that does not fit is pending, and its text must be received again after a sync, and again after an accepted loss.
That takes some 200,000 payments with the longest references and no signal, counted once for each of the payer's receipts that the till has open, or 26,000 if the till has missed a change of committee. If others have taken its room, it takes 6,000.
The ledger takes a payer's hand-ins more slowly than that anyway: 2 MiB in 18 hours.
`ReceiveUnder` takes a receipt from `ReadReceipt`, where it took text. No format changed.

**Second reader.** With the bounds taken out, the first test fails as it did when the bug was open, and its demands are unchanged. The stream reader agreed with `ParseReceipt` on some 600 texts that were whole, cut short, altered or spaced.
By reading, a receipt that is half handed in starts again from its first stretch after an accepted loss.
