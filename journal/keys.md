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
that it syncs the file before it commits, but not its new folders. See [Power cuts](#power-cuts). The test also fails if the key is ever in a shared file, which needs no luck. Firefox and WebKit have a file for each database.
No browser promises any of this, so the lock's screen still warns that a copy may be left.

The same finding applied to the recovery key, which a wallet holds while it joins. It was overwritten and so stayed in the files, where the staff at a receive-only till
could have found it. It now lives beside the keyring, and is purged in the same way.

Since the records are encrypted from the first, changing a lock is one small write, and a test cuts the power after each of its steps.

## Power cuts

Losing the key's file would have lost every unconfirmed payment. So would losing the file of any other record over 64 KiB, such as a busy till's log, which we had overlooked.

| Option | Why not, or what it costs |
|---|---|
| Trust the file system to save a synced file's folders | Journalling ones do, but nothing promises it, and a file can be lost in other ways. |
| A second copy of the clear key among the records | It could not be purged when a lock is set. |
| Keep a locked wallet's sealed key among the records | A weak PIN would go on opening the files after it was changed. It does nothing for a wallet with no lock. |
| **Cut records into pieces under 64 KiB, and keep among them the copy of the key that is sealed to the sheet** | The member needs the sheet if the file is lost. A replaced sheet may still open a copy of the files. |

A payment now rests only on the database's own log. The tests delete and truncate the other files.

We then cut the power of two virtual machines, which drops all that was not synced. Chromium 156 ran on ext4. In each life of 4 to 11 s a new wallet joined and paid without pause and with no signal,
while an old one paid, and set and removed its lock in turn. At the end every wallet synced, and each payment that it had reported as saved was looked for in the statement.

| Build | Cuts | Wallets | Payments saved | Lost, or confirmed twice |
|---|---|---|---|---|
| With the sealed copy | 22 | 23 | 3,122 | 0 |
| With the pieces too, and 838 changes of lock | 44 | 36 | 2,336 | 0 |
| A control, whose writes are not `strict` | 22 | 22 | 3,182 | all |

No wallet needed its sheet. These machines save all new folders at any sync, so the trial cannot show a lost folder; only the tests that delete one do.

It found something else: **no wallet that was cut off soon after its first load opened with no signal**, because Chromium does not sync its service workers or their caches.
One whose disk had been flushed once opened each time. A page cannot ask for that, so it is a stated limit. The service worker now fetches again any file that its cache has lost.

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
