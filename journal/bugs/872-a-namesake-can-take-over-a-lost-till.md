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

**Until then.** After a loss, stewards should give a lost account's name to nobody else.

**Test.** `TestANewcomerWithALostMembersVeryNameCannotTakeOverHerTill`, which is expected to fail.
