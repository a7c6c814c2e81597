Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 292: A busy till overlooked a bill's earlier payment

**How it showed.** A bill's first payment reached the till through the statement alone, and 120 other sales followed (220 in the wallet). The till then took a receipt for the other 40.00 of 100.00, and asked for the first 60.00 again.
It called a second payment of a whole bill good, with no warning. A first part that was over a day older than the second was also left out of what the wallet showed as still owed.

**Cause.** `Collect` searched only the history's newest lines, unless it had found two parts there. `OpenBills` looked back a day from the parts in hand. Neither knew how old the bill was.

**Fix.** A reference now carries a date: the last certified time that the till had heard when it made the request. No payment can be confirmed before that, whatever the till's or the payer's clock says.
Both search back to it, and the two guesses are gone. A reference with no date has the whole history searched.

**What we did not choose.** A search of the whole history takes [seconds](842-a-request-dated-ahead-is-paid-again.md) for each sale, and a filter for each page still grows for ever.
With either, the 30 random bits of a reference would also have had to be unique for good: at 100,000 bills, one sale in 10,000 would have met an old bill. Now they need differ only among requests with one date.

**Tests.** `TestABillsEarlierPaymentCountsThoughOnlyAnOlderPageHasIt`, `TestABillIsNotOwedThoughItsFirstPartIsDaysOlder`, `TestAReferenceIsDatedByTheLedgerWhateverTheTillsClockSays`, and for the bound `TestASaleReadsNoPageFromBeforeItsRequest`.

**Cost.** A reference is three bytes longer, in each request, receipt and line. At a till whose number has seven digits, it has room for what is due up to 604,661.75; with six, up to 21 million.
A sale reads, twice, the pages that were confirmed since the till's last sync before the request, and up to ten minutes more. A receipt for an old bill reads all since then.
Within ten minutes of 20,000 confirmations, a sale took 2.5 to 2.9 s in the wallet, against about 1 s before. It also reads each page with a payment that is dated ahead ([884](884-dates-ahead-slow-a-till.md)).
Two tests of size allow for just those three bytes: a request's text may have 402 characters (it was 399), and that of a receipt with ten earlier entries 1,004 (it was 1,000). The receipt's bound of 1,200 bytes stands.

**Tester.** At 5ceb95e7, on seven real nodes, the command line and the wallet added up a bill in parts and warned of a second payment with 120 and 220 other sales between, and two tests fail with the fix taken out. The two raised bounds weaken no promise: a real request takes two frames as before, but a receipt grows by three bytes for each earlier entry that answers a request, so one with nine took five frames where it took four. The cost is more than this page said, since a page with a payment that is dated ahead is read at every sale: with one such line in 200, of 20,000, checking a receipt took about 2.8 s against 1 s, as it also did within ten minutes of 20,000 confirmations. If the first part lies behind 200 other sales, the wallet does not notice the last by itself, though its receipt is then taken as paid in full.
