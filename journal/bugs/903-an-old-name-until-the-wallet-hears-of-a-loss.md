Status: fixed

Found by: the model that wrote the fix of 798. Its tester saw the nickname on the screen after paying.

# 903: A wallet that has not heard of an accepted loss shows a lost member's name for the newcomer

**Fixed by [vacant numbers](../vacant-numbers.md),** the last idea below. Its two tests now pass. That page names the three cases in which a number can still be given again. The rest of this page is from before the fix.

This is what is left of [798](798-names-across-a-loss.md).

**How it shows.** An accepted loss takes Ana's account, and Zed gets its number. Pat's wallet has not heard of the loss. Pat types that number, picks her from his recent payees or scans a code that she printed, and is shown Ana's name, as checked. A payment goes to Zed.
The old names go once the wallet hears of the loss.

**What is fixed.** After Pat had paid Zed's own request, "Payment made" and the list showed that payment under Ana's name or nickname. Now, before it pays a request that tells of an unknown committee, the wallet notes the account, and shows it only by number until its next sync.
`TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnAPaymentToTheNewcomer` holds that. The cost is one more field in the notebook, and that this account's earlier payments lose their name for as long, even if nothing was lost.

**Why the rest is open.** A typed number, an old code or a request that was stripped of its signs tells the wallet nothing new. With no signal it holds just what it would if nothing had been lost, so it cannot show the name in the one case and hide it in the other.

**What was tried.** These two were built in a few lines, run against the in-process committee, and taken out.

| Idea | What happened |
|---|---|
| An accepted loss fills the next 1,000 numbers with closed accounts | Zed got a new number. But Pat still saw Ana's name, and his payment was confirmed, to an account that is nobody's. Ana's own account could not have its number again, so three tests of [802](802-a-dropped-device-that-is-added-again-never-settles.md), 818 and [892](892-added-again-under-another-number.md) failed: her device stayed stopped, and her sale was not paid. Nothing bounds how many numbers were lost, either. |
| No name for a typed number unless the wallet has synced in the last 30 seconds | The typed number showed no name, which passed this bug's test as it then was. But her printed code and her payments still named her, and whoever types her number pays Zed just the same. It would take the name from every typed payment with no signal, and stop no wrong one. |

**A third try: a payment bounces if its grant is from before a loss, and its payee's account was opened since.** Every entry but a refund stated the time of its grant. The ledger split a run into postings that each had their own bound on what bounces, so the code of statements and exports needed no change. After a loss, a device asked what had become of each payment.
It was run against the in-process committee and the short tests of `client`, `device`, the ledger and the wallet, and was not kept.

- It did keep the money from Zed. Pat's payments to the typed number and to Ana's printed code both bounced, and his wallet said so. It still showed her name first.
- The ledger cannot tell Zed from Ana, whose account is opened again under its old number. So her own lost sales bounced too, which undid the fixes of [872](872-a-namesake-can-take-over-a-lost-till.md), 892 and 894: three of their tests failed.
- Pat's payment of Zed's own request bounced, though it was meant for him.
- A receipt with ten earlier entries took 1,005 characters, and its bound is 1,000.
- We also saw two holes, and did not run them. A refund states no grant, so it would still reach Zed. And a payer who has synced could state an old time, so that a receipt which Zed's till calls good bounces.

**What is left to try.** The third try, with an opening that the stewards mark as a lost member's own, and a till that checks the stated time. Payments that are meant for a newcomer would still bounce, and the name would still show.
Or numbers that are skipped, with an order that opens a lost account again under its own. That alone would make the name true, but it needs a bound on the lost numbers that survives the loss, such as a ceiling in the bylaws.
A payment that names its payee's origin cannot be the whole fix, since a wallet knows no origin for a number that it has never paid. None of these was built.

**Until then.** After a loss, stewards should ask members to sync before they pay.

**Tests.** `TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnATypedNumber` for the name, and `TestAPaymentThatIsMeantForALostMemberDoesNotReachTheNewcomer` for the money. Both are in `web/internal/wallet`, and expected to fail.

**Tester.** A tester paid the newcomer's request in Chromium with no signal, on seven real nodes at 10c839dc, with and without an amount. Neither Ana's name nor her nickname showed on "Payment made", the first screen, the history, recent payees, the takings, a refund or the export, also after a reload, nor in the history after a failed sync; after a good sync the payment was Zed's. Her old request still shows her name as checked, even after the wallet has noted that account, which is the part that this page leaves open. With the fix taken out, its test fails on her name and nickname.
