Status: fixed

Found by: the review of 13a9591.

# 505: A frozen tab held up the others, and stayed unlocked

**How it showed.** With a second tab frozen, paying hung, or setting a lock did and the wallet then would not open. Thawed an hour after a lock was set, the tab paid without the PIN.

**Cause.** A frozen tab keeps its Web Locks and its connections to databases. And it decided whether to lock before it had heard of the lock.

**Fix.** A tab in view that has waited two seconds for its storage has the service worker load the wallet's hidden tabs afresh. To the storage that is a crash, which it already survives. If the wait goes on, the screen says to close the other tab. A keyring's database is closed after each use. A tab that comes back reads the lock before anything can be pressed.

**Tests.**

- `TestLong_ATabThatIsFrozenWhileItReadsKeepsNoOtherFromPaying`
- `TestLong_ATabThatIsFrozenInItsTurnKeepsNoOtherFromOpeningOrPaying`
- `TestLong_FirefoxClearsAHiddenTabOutOfTheWay`
- `TestLong_APaymentThatWaitsForAnotherTabSaysSoAndCanBeCalledOff`
- `TestLong_ALockCanBeSetAndOpenedBesideAFrozenTab`
- `TestLong_ATabThatWasFrozenWhenALockWasSetDoesNotStayOpen`

**Cost.** A wait of two seconds, and the hidden tab goes back to its first screen. A very slow disk has the same effect on hidden tabs. Before the first load is complete there is no service worker, and only the advice.

**On the way.** Two designs were not built. Stealing the lock would let the thawed tab write, or erase the keyring. Taking no lock while out of view would stop syncs there, and miss a tab that is frozen in its turn. In WebKit the test could not put a window out of view, so only the advice was seen there.

**Second reader.** With the fix taken out, a frozen tab blocked opening, and a thawed one paid without the PIN. A tab that is loaded afresh loses neither a saved payment's receipt nor a sheet that is on the screen (`TestLong_ATabThatIsClearedAwayLosesNeitherAReceiptNorASheet`); by reading, it cannot loop, since it then queues behind the tab in view.
`TestLong_ALockCanBeSetAndOpenedBesideAFrozenTab` failed once under load before it had begun: a lock was held at the moment when it demanded none. It and `TestLong_ATabThatWasFrozenWhenALockWasSetDoesNotStayOpen` now freeze the tab again until none is, and demand the same as before.
