Status: open

Found by: the author of the fix of 798. Its tester saw the nickname on the screen after paying.

# 903: A wallet that has not heard of an accepted loss shows a lost member's name for the newcomer

This is what is left of [798](798-names-across-a-loss.md).

**How it shows.** An accepted loss takes Ana's account, and Zed gets its number. Pat's wallet has not heard of the loss. Pat types that number, picks her from his recent payees or scans a code that she printed, and is shown Ana's name, as checked. A payment goes to Zed.
The old names go once the wallet hears of the loss.

**What is fixed.** After Pat had paid Zed's own request, "Payment made" and the list showed that payment under Ana's name or nickname. Now, before it pays a request that tells of an unknown committee, the wallet notes the account, and shows it only by number until its next sync.
`TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnAPaymentToTheNewcomer` holds that. The cost is one more field in the notebook, and that this account's earlier payments lose their name for as long, even if nothing was lost.

**Why the rest is open.** A typed number, an old code or a request that was stripped of its signs tells the wallet nothing new. With no signal it holds just what it would if nothing had been lost, so it cannot show the name in the one case and hide it in the other.

**What was tried.** Both were built in a few lines, run against the in-process committee, and taken out.

| Idea | What happened |
|---|---|
| An accepted loss fills the next 1,000 numbers with closed accounts | Zed got a new number. But Pat still saw Ana's name, and his payment was confirmed, to an account that is nobody's. Ana's own account could not have its number again, so three tests of [802](802-a-dropped-device-that-is-added-again-never-settles.md), 818 and [892](892-added-again-under-another-number.md) failed: her device stayed stopped, and her sale was not paid. Nothing bounds how many numbers were lost, either. |
| No name for a typed number unless the wallet has synced in the last 30 seconds | The typed number showed no name, which passed this bug's test as it then was. But her printed code and her payments still named her, and whoever types her number pays Zed just the same. It would take the name from every typed payment with no signal, and stop no wrong one. |

**What is left to try.** Numbers that are skipped, so that payments to them bounce, with an order that opens a lost account again under its own. Or a payment that names its payee's origin ([872](872-a-namesake-can-take-over-a-lost-till.md)), and bounces if that differs.
Either would keep the money from Zed, though not the name off the screen. Both change the rule that a payment bounces just if its payee's number is too high, on which devices, statements and exports rest. Neither was built.

**Until then.** After a loss, stewards should ask members to sync before they pay.

**Test.** `TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnATypedNumber` in `web/internal/wallet`, expected to fail.

**Tester.** A tester paid the newcomer's request in Chromium with no signal, on seven real nodes at 10c839dc, with and without an amount. Neither Ana's name nor her nickname showed on "Payment made", the first screen, the history, recent payees, the takings, a refund or the export, also after a reload, nor in the history after a failed sync; after a good sync the payment was Zed's. Her old request still shows her name as checked, even after the wallet has noted that account, which is the part that this page leaves open. With the fix taken out, its test fails on her name and nickname.
