Status: fixed

Found by: the model that wrote the fix of 816. A tester repeated both cases on the real programs at 30191e66.

# 872: A newcomer with a lost member's very name could take over her till

This was what was left of [816](816-whoever-gets-the-number-can-revive-a-dropped-till.md).

**How it showed.** An accepted loss took Ana's account. The stewards opened one for somebody else, which got her number and exactly her name. He added her device's public key, and it got its old number.
The device went on, and its sales paid him. For a device that had never synced, any name would do.

**Cause.** A device knew its account only by number and name, and learnt the name only from a sync.

**Fix.** Each account has an *origin*: 8 bytes of a hash of its name and the recovery key that opened it. It never changes, so a replaced key stops no device.
A sync's answer, the account's view and the result of adding a device all have it. The device keeps it from the moment that it is added, and an answer with another drops it. This takes the place of comparing names.

`account open` always makes a new key, so Ana's own account, opened again, has another origin too. Her device must still be able to go on ([802](802-a-dropped-device-that-is-added-again-never-settles.md)).
So `device add --recovery` now works on a dropped device's own folder, and the device then takes that account for its own. Somebody who has only its public key cannot do that. Stewards' keys and `device join` do not.

**Tests.** `TestANewcomerWithALostMembersVeryNameCannotTakeOverHerTill`, `TestATillThatHasNeverSyncedCannotBeTakenOver`, `TestAMemberWhoseAccountIsOpenedAnewRevivesHerTillWithItsRecoveryKey`, `TestOnlyItsAccountsRecoveryKeyAddsADroppedDeviceAgain`.
`TestADeviceGoesOnThroughALossThatTakesOnlyANewRecoveryKey` holds the other side. The first test's device that had never synced is now in the second, and is added as a real one is.
The test committee now opens an account with the same recovery key whenever its first device's key is the same, so that giving an order again gives the same order.
On seven real nodes, the finder's takeover with Ana's very name failed on the command line and in Chromium. With her new key, her lost payment was confirmed.

**Cost.** Results, checkpoints and a device's record change format. A receipt is 6 bytes longer.
If an account is opened again with a new key, adding a device's public key is no longer enough: the key must be given on the device once. A wallet had no screen for that until [875](875-a-wallet-whose-account-is-opened-anew.md) was fixed.
A device that a Go program creates with its numbers has no origin until its first answer.
Whoever can have an account opened with Ana's number, her name and the public half of her first recovery key has her origin, and so has one who can also try 2^64 keys.

**What failed on the way.** With 16 bytes, a receipt broke its bounds of 1,200 bytes and 1,000 characters. So it is 8, and a sync's result has lost two numbers that were always 0.
Never giving a number again was tried too: see [903](903-an-old-name-until-the-wallet-hears-of-a-loss.md).

**Tester.** A tester ran the takeover on seven real nodes at 10c839dc, with Ana's very name: it failed on the command line and in Chromium, and on the command line also for a device that had never synced, through `device join`, `pay --fetch` and `surrender`, and after a second loss. Her new recovery key revived the till and had its lost payment confirmed, while her old key and a steward's were refused; with the origin not compared, its tests fail as stated. One way was left: `device retire` before any sync still handed the till's sales to the newcomer ([895](895-retiring-first-pays-the-newcomer.md)), and after that fix it does so if he also reports the key lost (897, seen at 9fb203f7). The edits to existing tests and to the outside checker loosen no assertion, but at least seven older tests now pass only because the test committee opens a lost account again with the same recovery key, which `account open` never does; so for a member whose account was lost too, 802's fix is narrower than it was, as the cost says.
