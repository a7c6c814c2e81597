Status: fixed

Found by: the model that attacked the fixes of 741 and 743.

# 747: a till acted on whatever copy of a turn its history held

**How it showed.** In two ways, on real nodes:

- A passing fault of the disk during `balance` wiped the copy, so the next typed sale at the account's only device was pending. That came with the fix of [741](741-a-tills-turn-was-only-in-the-cache.md).
- A member moved a new till's files onto the old till's path, beside the old `history`. Before its next sync it refunded a sale a second time, as in [743](743-a-new-device-in-an-old-folder.md).

**Cause.** If the device could not save its turns, the history kept the view with none. And a history did not say whose it was.

**Fix.** A view whose turns cannot be saved is not kept. A history names its device; any other device takes no turn from it, nor its word on what is recorded, and starts it afresh at its next sync. By reading, that also covers a wallet that has lost its device's list and not its history.

**Tests.** `TestATillKeepsItsTurnThoughItsDiskFailsAsItReadsItsAccount` and `TestATillTakesNoTurnFromAnotherDevicesHistory`.

**Cost.** Two of the history's lists gain a number.

**Tester.** On seven real nodes the finder's script now passes, and both tests fail without the fix. A successor was given its predecessor's whole history, its account alone or its statement alone, and then used at once, after `balance`, or after two syncs: in none of the nine did it refund again or call an old receipt good, and it took new sales after a sync. One thing broke ([806](806-a-disowned-history-let-a-request-be-paid-again.md)): until that sync it ignores the lines too, so it paid again a request that the account had paid, which it refused before the fix. The page's cost leaves that out; the wallet was not tried.
