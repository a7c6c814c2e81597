Status: fixed

Found by: a model that read the wallet, and then shown in a test.

# 285: A wallet that a loss had dropped could use up an invitation, and never show the new sheet

**How it showed.** An accepted loss took Ana's account. It was opened again with her number, her wallet's key was added, and she was sent an invitation. Her wallet had not synced since, and accepted it.
Its next sync stopped it, so it never showed the account's new recovery key. The stewards would have had to invite her again.

**Cause.** The sheet is shown once a sync has read the account, and a dropped wallet reads none. Only a wallet that knew itself to be stopped refused an invitation.

**Fix.** The wallet syncs before it accepts. If that finds it stranded it says so, and the invitation stays good for a new wallet.

**Test.** `TestAWalletThatALossHasDroppedDoesNotUseUpAnInvitation`.

**Cost.** One more sync for each new sheet.

**Tester.** In Chromium, on real nodes, a wallet that a loss had dropped refused the invitation with `stranded`, and a new device could then use that invitation. A wallet that the same loss had spared accepted its own, and showed its sheet. The test fails without the fix.
