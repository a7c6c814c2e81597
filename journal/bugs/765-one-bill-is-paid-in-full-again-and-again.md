Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 765: The till called one bill "Paid in full" again and again

**How it showed.** At *Scan a receipt*, 0.01 under the reference of a bill that was paid got a green "Paid in full, 80.01". And once a receipt for 0.01 had closed a bill
whose other 49.99 was in the statement, the receipt for the 49.99 closed it again. The ledger was right, but the seller was misled.
`tallyline receive` shared the second fault: it said "Good receipt" of a part that it had already added up.

**Cause.** The screen showed the bill's total whenever nothing was due. And a part that was added up from the statement was not noted, so its receipt passed for new.

**Fix.**

- `client.ReceiveUnder` notes such parts in the history before it returns a sum. Their receipts then get `wrong_till`, "may have been counted already", in the wallet and on the command line.
- The large figure is never the bill's total, but the receipt's own amount.
- A receipt whose bill was paid without it gets a warning, and `surplus` in JSON.
- A payer can also write a higher amount as due, so that 0.01 seems to close the bill. So "Paid in full" is said only of an amount that the till knows that it asked.

**Tests.** `TestAPartThatWasAddedUpFromTheStatementIsNoNewPayment`, and `TestLong_ABillIsCalledPaidInFullOnlyOnce` in a browser.

**Cost.** The history has one more list, `counted`, with an entry for each such part. If it is deleted, the receipt passes for new until it is ten minutes old.
That list has since moved to the device ([795](795-deleting-the-history-makes-a-counted-part-new.md)).
An honest payer who shows a part that the till has already added up gets the warning too.

**What failed on the way.** Never saying "Paid in full" at *Scan a receipt* was simpler, but a customer who comes back with the rest should get those words.

**Tester.** A second tester reran both cases on seven real nodes, with the command line and with the wallet in Chromium, in English and Spanish, and tried a higher amount written as due: no bill was called paid in full twice. Both tests fail with the fix taken out. The fix brought a new fault (794): on a request with no amount, a part is noted as counted though no sum was shown, so a second honest payer's receipt is doubted. Deleting the history brings the bug back, as the page says, but the command line's guide still allows that without a warning (795).
