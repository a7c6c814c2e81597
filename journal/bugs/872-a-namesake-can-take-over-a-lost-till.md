Status: open

Found by: the author of the fix of 816.

# 872: A newcomer with a lost member's very name can take over her till

This is what is left of [816](816-whoever-gets-the-number-can-revive-a-dropped-till.md).

**How it shows.** An accepted loss takes Ana's account. The stewards open one for somebody else, which gets her number and exactly her name. He adds her device's public key, and it gets its old number.
The device goes on, and its sales pay him. A device that had joined but never synced holds no name, so any name will do; but it has given no receipt from which to learn its key.

**Why it is open.** A sync's answer tells the device its key, its two numbers and the account's name. All four are just as they would be if the stewards had opened Ana's own account again,
and then the device must go on, or its payees are never paid ([802](802-a-dropped-device-that-is-added-again-never-settles.md)). So no rule on that answer can tell the two apart.
Comparing the name was tried, and closes the rest. Always staying stopped brings 802 back, and does not help a device whose key is added before it syncs, since it never learns that it was lost.

**What could close it.** The order that adds a device could need that device's signature for the account, or the answer could name the recovery key with which the account was opened.
Either changes what is signed, and neither has been tried. The first also changes how every device is added. With the second, Ana's account must be opened again with her old key.

A tester added two that change nothing that is signed, and are untried too. The account's view has its recovery key, which differed for the namesake; since a key can be replaced, a mismatch would have to ask for the member's word. And `device join` could keep the name that it reads.

**Until then.** After a loss, stewards should give a lost account's name to nobody else.

**Test.** `TestANewcomerWithALostMembersVeryNameCannotTakeOverHerTill`, which is expected to fail.

**Tester.** Both cases repeat on the real programs at 30191e66, and it is true that no rule on a sync's answer alone can tell a namesake from the member. But fixes are left that change nothing that is signed, and none has been tried. The account's view, which the device can read, already has the current recovery key, and it differed for the namesake; and `device join` already reads the name, so a till that joined that way could keep it before its first sync. By reading, "it never learns that it was lost" is too strong: a device that has synced before can see that the ledger has had none of its requests since a loss, and could then compare that key or ask for its member's word (a mismatch must not drop it outright, since a surviving account's key may have been replaced).
