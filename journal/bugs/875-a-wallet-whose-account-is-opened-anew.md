Status: fixed

Found by: the model that wrote the fix of 872, which recorded it as a cost.

# 875: A wallet whose lost account was opened anew stayed stopped

This was [802](802-a-dropped-device-that-is-added-again-never-settles.md) again, for the wallet alone. The fix of [872](872-a-namesake-can-take-over-a-lost-till.md) brought it back.

**How it showed.** An accepted loss took Ana's account. The stewards opened it again, with a new recovery key, and her wallet's key was added again and got its old number. The wallet stayed stopped, and said so. The payments that only it held were not confirmed, so she had to pay again by hand, from a new wallet.

**Cause.** To a device, an account with another first recovery key is somebody else's. On the command line its member says otherwise by giving the new key, and the wallet had no screen for that.

**Fix.** A dropped wallet's first screen offers *Add this device again*. That takes the account's sheet, and makes the same call as `device add --recovery`. The key is not kept.
An invitation is refused and stays open. A till for staff comes back as one.

**Tests.** `TestAWalletWhoseAccountIsOpenedAnewGoesOn`, `TestOnlyItsAccountsSheetAddsADroppedWalletAgain`, `TestADroppedTillForStaffIsAddedAgainAsOne`, `TestADroppedWalletThatIsAddedAgainUnderAnotherNumberStaysStopped` and `TestLong_AStoppedWalletTakesItsAccountsNewSheet`.
The first used to demand that the wallet go on with no key given, which is 872's takeover. It now gives the sheet, and also demands that the lost payment be confirmed.

**Cost.** As on the command line, a wallet that gets another device number stays stopped, says so, and takes up a place until it is reported lost. Accepting an invitation uses a number, so the stewards should open the account with a recovery key.
A payment that its member has made again by hand is then paid twice, and the screen warns of that first.
Whoever has both the unlocked wallet and the sheet of the account that got its number can claim it. A wallet that had neither paid nor read its account comes back as receive-only, since it may have been.

**What failed on the way.** We let a dropped wallet accept an invitation to the account with its number. With its old device number free, or its key added already, it went on and showed the new sheet.
But if another device had taken that number, the invitation was used up and the sheet was never shown, so the account had a key that nobody knew. That is [285](285-a-dropped-wallet-uses-up-an-invitation.md), and worse, so we did not keep it.

**Tester.** A tester who wrote none of the fix restored seven real nodes from old backups and accepted the loss, twice, at 62f222b1, with four wallets in Chromium. A wallet whose account was opened anew, one whose account survived and a till for staff all went on, each payment was confirmed once, and the till stayed receive-only; one that got another number said so and stayed stopped. An old sheet, the sheet of another account and a try with no signal changed nothing, and the screens read well in both languages. The changed test fails with the fix taken out; it now gives the sheet, which 872 makes necessary, and demands more of the result, and the changed test site sends what a real node sends.
