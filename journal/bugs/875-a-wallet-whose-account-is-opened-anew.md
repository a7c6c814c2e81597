Status: open

Found by: the author of the fix of 872, who recorded it as a cost.

# 875: A wallet whose lost account is opened anew stays stopped

This is [802](802-a-dropped-device-that-is-added-again-never-settles.md) again, for the wallet alone. The fix of [872](872-a-namesake-can-take-over-a-lost-till.md) brought it back, and we keep that fix, since there a stranger got the money.

**How it shows.** An accepted loss takes Ana's account. The stewards open it again, with a new recovery key, and her wallet's key is added again and gets its old number. The wallet stays stopped, and says so. The payments that only it holds are not confirmed, so she must pay again by hand, from a new wallet.

**Cause.** To a device, an account with another first recovery key is somebody else's. On the command line its member says otherwise by giving the new key, and the wallet has no screen for that.

**What was tried.** We let a dropped wallet accept an invitation to the account with its number. With its old device number free, or its key added already, it went on and showed the new sheet.
But if another device had taken that number, the invitation was used up and the sheet was never shown, so the account had a key that nobody knew. That is [285](285-a-dropped-wallet-uses-up-an-invitation.md), and worse, so we did not keep it.

**What could close it.** A screen that takes the new recovery sheet on a stopped wallet, which uses nothing up. It has not been built.

**Test.** `TestAWalletWhoseAccountIsOpenedAnewGoesOn` in `web/internal/wallet`, expected to fail.
