Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 743: a till that was made in its predecessor's folder refunded a sale a second time

**How it showed.** A till's log was damaged. The member renamed it, was told that there was no device there, and made the replacement in the same folder.
That refunded a sale of 40.00 which the old till had refunded already, and called one of its receipts good again, in two runs of two. In a new folder it did neither.

**Cause.** A folder with no log passed for an empty one. The new device took the old one's history for its own, with the date of its turn, and by reading its shelf, and its word on which payments were recorded.

**Fix.** A folder with no log, but with anything in `history` or `shelf`, fails with `corrupt_log`, and the message says to move the whole folder aside. So no device is made there, by the command line or by another program. Nothing is deleted.
A history that gets beside another log in some other way is [747](747-a-till-acted-on-a-copy-of-its-turn.md).

**Tests.** `TestAFolderThatHasLostItsLogIsDamagedAndNotEmpty`. The tester's script now stops at `device add`, with that message.

**Cost.** To use the same path again, the member must move the folder and not just the log.

**Tester.** A second tester reran the case on seven real nodes: `device add` and `device new` now refuse the folder with `corrupt_log`, and the test fails with the fix taken out. The harm came back another way ([747](747-a-till-acted-on-a-copy-of-its-turn.md)): when the new till's files were moved onto the old path, beside the old `history`, it refunded the sale a second time before its next sync, in three tries of three. Moving whole folders was safe.
