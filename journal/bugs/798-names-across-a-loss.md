Status: fixed

Found by: the model that attacked the fixes of 761, 765 and 766, at 3ab39872.

# 798: The wallet still showed two wrong names after an accepted loss

**How it showed.** Ana was lost, and Zed got her number. A till that had heard of both from Zed's receipt listed Ana's payment under Zed's name.
And a wallet that had not heard of the loss showed Ana's name, as checked, and her nickname on Zed's own request.

**Cause.** The wallet looked every name up by the account's number and the newest roster that it knew.

**Fix.** A receipt that is not confirmed shows no name or nickname if its own attested name is not the one that the number has now. Nor does one from before a loss, while either name is unknown.
A request that tells of a committee which the wallet does not know shows only the name on its own card, if the wallet can check that.

**Tests.** `TestALostMembersPaymentIsNotListedUnderTheNewcomersName`, `TestAWalletThatHasNotHeardOfALossPutsNoOldNameOnANewerRequest`.

**Cost.** The wallet cannot tell a loss from any other change of committee that it has missed. Until it syncs, such a request may show only the account's number.

**What it does not cover.** Until it hears of the loss, a wallet still has its old names for a typed number, for a request stripped of both signs, and in its list of payments, including the one just made. That last is since fixed, and the rest is open as [903](903-an-old-name-until-the-wallet-hears-of-a-loss.md).

**Tester.** In Chromium, a wallet that had not heard of the loss showed neither name nor nickname for the newcomer's request, with or without an amount, and the lost member's payment was listed by number once it had heard. Both tests fail with the fix taken out, and the older test was only split, with all its checks kept. The screen after paying the newcomer still shows the lost member's nickname, as the page admits. Between hearing of the loss from a receipt and the next sync, the other payers' earlier payments are listed by number too.
