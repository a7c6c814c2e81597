Status: limit

Found by: a model, by reading.

# 1300: A power cut on an iPhone may lose the newest payment

The wallet shows a receipt once IndexedDB has completed a `strict` transaction. We asked whether that survives a power cut on Apple's devices. All of this was read, and none of it was tried.

- WebKit's `SQLiteIDBBackingStore` answers `strict` with a full SQLite checkpoint after the commit.
- Apple's SQLite syncs with `fsync` or `F_BARRIERFSYNC`, and not with `F_FULLFSYNC`, which alone empties the drive's cache ([a study of macOS 12.4](https://bonsaidb.io/blog/acid-on-apple/)). So the write has left the kernel, but may be only in the drive's cache.

| Option | Why not |
|---|---|
| Also write a file in the origin's private file system, and call `flush()` | WebKit's `flushFile` is a plain `fsync`, which promises no more. |
| Wait before showing the receipt | No time is known to be enough, and every payment would pay for it. |
| Notice the lost record afterwards | The note that would show it goes through the same cache. |

So we know no way for a page to close the gap. The wallet's promise stands, and this is a breach of it. A killed app is not affected. If the newest payment is lost, the next one takes its number, and the committee treats the device as one that has forked its log.

**The bar can be fixed, though the lost write cannot.** This design is not built. It needs new rules.

A device that forgot a payment looks just like a cheat who put back a copy, so the ledger must treat both alike. It can make both harmless:

1. An entry that the device signed, under a number that another entry has, is a *rival*. The ledger pays it from the account's free credit, as a stewards' order to charge the payer does, and counts it against the device's cap.
2. It keeps the rival's hash, as it does for such an order, so that it is paid once. A rival below the tip comes as an accusation, since only the archive can show that it differs.
3. The device is barred only if the account or the cap cannot cover a rival. Tills with no signal lose no protection, since the first payment that goes unpaid still bars it.
4. If the forgotten payment is confirmed first, the device's later entries are the rivals. It must hand those in, and then go on from the ledger's tip, where today it stops as a copy.
5. A payee must be able to prove that its rival was paid, and show it so.

An honest member who spends the forgotten amount again, and has no other credit, would still be barred. The rival could instead wait as a debt that stops refills.

**What was tried.** A trial had the ledger pay a rival's hand-in from the account's free credit, with no bar. It was run against the in-process committee in three orders, and taken out.

| Order | What happened |
|---|---|
| The device syncs one later payment, and then the till hands in the forgotten one | Both payees were paid, and the device went on. |
| The device syncs two or more | The till was not paid. Such a rival comes as an accusation, and the ledger, which keeps only the newest head, cannot tell which of its two sides was confirmed. Paying on a node's word would let a liar have the confirmed side paid twice. So step 2 needs a new kind of proof, which reaches the tip. |
| The till is first | The device stopped as a copy, and said that its later payment was not paid. The member paid it again, and the ledger then paid the rival too, so **the payee was paid twice**. Devices of both releases give that advice, so the ledger may pay only a rival whose device knows the new rule. |

Any such rule also takes back the promise that a fork gets its device barred, since a cheat with credit would go free too.

| On the device alone | Why not |
|---|---|
| Skip a number after an unclean stop | Each entry is chained to the hash of the forgotten one. |
| Pay nothing after an unclean stop until a sync | A killed app looks the same, and the till may hand in its receipt after that sync. |
| Take a new key after an unclean stop | It needs signal, and strands the old grant. |

**Test.** `TestADeviceIsNotBarredForAPaymentThatAPowerCutMadeItForget` in `device`, which is expected to fail. Its storage forgets its last write. No Apple device has been tried.

**Read again** by a model that had not seen the argument. The lost write rests on reading alone, and the bar is not shown to be impossible, as this page says. The reader looked for a small part to fix, and found none.
Handing a payment over before showing its receipt would keep a phone with signal from forking unawares, but every payment would then wait for the network, and the phone would still stop as a copy.
