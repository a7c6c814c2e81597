# A lock, and the key that it leaves behind

## The problem

The wallet's PIN guarded only its screens: the device's key lay in clear in the browser's files. An invitation was a whole
recovery key that never expired, so whoever saw it could add a device and keep it. The recovery key was 84 characters.

## Where the key lives

We judged each design by searching all of Chromium's files for the key, after a lock was set on a wallet that had been in use.

| Design | Result |
|---|---|
| A WebCrypto key that cannot be extracted | Not built. Chromium writes such a key to its disk in clear. |
| Encrypt the records when the lock is set | Not built. It rewrites every list at once, and the old records stay in the browser's files. |
| Encrypt from the first, and overwrite the one record that holds the key | The key was still there after a restart. |
| The same, with each version of that record in a database of its own, which is deleted | It was still there ten seconds later, and went only when the wallet next opened. |
| The same, deleting twice | Gone at once in six runs of six. But with six test processes on four cores, it stayed in 3 runs of 32. |
| The same, then deleting a new empty database four times in 20 s | Under that load, it stayed in 1 run of 72. |
| The same, then deleting an empty database that was made just before it | Under that load, gone in 58 runs of 58. Later it stayed in three runs of about 200. |
| **A database for each version, and the record padded to 80 KB, so that it gets a file of its own** | Gone in 52 runs of 52, and never in a shared file. |

The fourth was committed first, since its test looked only after the wallet had been opened again, and then the fifth, since it was tried only with cores to spare.
Chromium keeps all of an origin's databases in one LevelDB, in order of creation, and compacts a database's range when it is deleted. Our reading is that the first deletion can
flush the value and its tombstone into one file, which is rewritten only by a later compaction whose range lies within it. A new database lies beyond that file, and an older one inside.
That reading was incomplete: on a busy machine the key still stayed now and then. For a few commits the tests then asked only that no database has the key (7f117ab).
That hid the defect, and when the strict check was put back it failed on its first run.

So the key now stays out of the LevelDB. Chromium writes any value over 64 KiB to a file of its own, and deletes that file with its database. A trace of system calls shows
that it syncs the file before it commits, but not its new folders. That is left to the file system's journal, as for any large record. **We have not cut real power,** and should: losing this file loses every unconfirmed payment. The test also fails if the key is ever in a shared file, which needs no luck. Firefox and WebKit have a file for each database.
No browser promises any of this, so the lock's screen still warns that a copy may be left.

The same finding applied to the recovery key, which a wallet holds while it joins. It was overwritten and so stayed in the files, where the staff at a receive-only till
could have found it. It now lives beside the keyring, and is purged in the same way.

Since the records are encrypted from the first, changing a lock is one small write, and a test cuts the power after each of its steps.

## What the lock is made of

The key is sealed with HPKE, which the wallet already had for receipts, to an X25519 key made of the secret. That lets it be sealed to the account's
recovery key as well, of which the wallet knows only the public half. So a forgotten PIN loses no unconfirmed payment, and wrong tries need never erase anything.

Argon2 would cost a graphics card more than PBKDF2 does, but browsers lack it, and no stretching saves a million possible PINs. The screen says so, and
offers a passkey first. A passkey is used once as soon as it is made, since some authenticators make one and have no PRF.

The price is that a locked wallet cannot sync. In return the guard on each of its calls is gone: it is simply not opened. The first load grew by 8 KB. Saving a payment took a median of 23 ms, and 35 ms with 500 unconfirmed,
in one run on a busy machine; the figures before were 23 to 27 and 26 to 31.

## Invitations

Warning the member of other devices was the first design, and relied on the member noticing. Expiry alone leaves a month in which to add one. Now
an invitation can give one order, which uses it up and leaves one device. A thief can still be first, but not unnoticed.

That order is signed by the new recovery key too. Otherwise a retry after a lost answer is told that the invitation is void, and the
member is invited to start again, which would erase the only copy of the account's key.

## Words

BIP 39's own format needs 24 words for our old seed, has a checksum of 8 bits, and leaves the account's number to be copied apart. We use only its
list. Sixteen words hold a seed of 128 bits, which is all the strength that Ed25519 has, the account, and a checksum that misses one mistake in 65,536.
The words are English in every language: a sheet must still be read after the wallet's language has changed.
