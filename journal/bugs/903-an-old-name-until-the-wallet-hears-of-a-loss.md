Status: open

Found by: the author of the fix of 798. Its tester saw the nickname on the screen after paying.

# 903: A wallet that has not heard of an accepted loss shows a lost member's name for the newcomer

This is what is left of [798](798-names-across-a-loss.md).

**How it shows.** An accepted loss takes Ana's account, and Zed gets its number. Pat's wallet has not heard of the loss. Pat types that number, and is shown Ana's name, as checked. A payment would go to Zed.
If Pat scans Zed's own request, the screen before paying shows no old name. But "Payment made" and the list of payments show that payment under Pat's nickname for Ana, or else under her name.
The old names go once the wallet hears of the loss.

**Why it is open.** A typed number tells the wallet nothing new, and neither does a request that was stripped of its signs of a newer committee. With no signal, the wallet holds just what it would if nothing had been lost.
So it cannot show the name in the one case and hide it in the other.

**What could close it.** None of these has been tried.

| Idea | What it would mend | Cost |
|---|---|---|
| Save with a payment that its request told of an unknown committee, and show it by number | "Payment made" and the list, after a scanned request | a new field in what the wallet saves |
| Show no name or nickname for a typed number until a sync has just succeeded | the typed number | with no signal, members lose their check against typing another member's number |
| Have the order that accepts a loss skip the numbers that may have been given | all of it, since nobody would get Ana's number | it changes what is signed, and the stewards must guess how many were lost |

**Until then.** After a loss, stewards should ask members to sync before they pay a typed number.

**Test.** `TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnAPaymentToTheNewcomer` in `web/internal/wallet`, expected to fail.
