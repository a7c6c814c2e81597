# Longer notes, and smaller entries

## Long notes

A reference has 32 bytes, which is ten letters of Hindi or Thai ([bug 1360](bugs/1360-notes-were-counted-in-bytes.md)). Our first guess was that the entry's extension could take the rest.
It cannot: release 1.0.0 checks, as it decodes, that the reference and the extension have 48 bytes between them. Its till would call a longer receipt garbled, after the payer had been charged.

| Option | Room | |
|---|---|---|
| A longer reference | any | An old till turns the receipt away. |
| UTF-8 in the extension | 15 letters of Hindi | Too little. |
| A hash in the entry, and the text beside it: after the sealed tail, after the segment, and in a new part of each line | any | Not built. A tail of 500 such notes passes the 44 KiB that an old till reads, so a hand-in would confirm entries without their notes. It also changes four formats and the index. |
| SCSU, Unicode's standard compression | about as below | Another client would need far more code to read it, for a gain only in Japanese. |
| **One byte for each letter of one alphabet, or else UTF-16** | 45 letters, or 23 of Chinese, or 11 emoji | Chosen. No bound changes, and an old till keeps the receipt as pending, hands it in and settles it. |

The till's number stays in the reference, although that costs a printed code's note up to 13 bytes. It decides which device may refund the payment, and an old device on the same account must agree with a new one.

Nodes do not check that a long note decodes. If they did, an upgraded node would refuse a hand-in that an old one answers with `bad_tail`, and a mixed committee would split. So every value decodes, and what is not plain text is shown as U+FFFD.

An old till's printed code may have a long note too. A payer that copied all of it would turn that till's good receipts into pending ones, so it does so only if the code says `rules=2`.

What is left: an old device shows no note at all on such a payment, until it is upgraded.

## Packed entries

With real payments an entry took 25 to 28 bytes, and the main burst some 40 Mbit/s of each node's line. A typed payment repeats its grant's time in 9 bytes. A till's reference spends 33 on about 10 bytes of information.

| Option | |
|---|---|
| A binary reference and time in the entry itself | It would also save a block of SHA-256 for each such spend. But every receipt would then be of a new kind, and an old till would keep all its sales as pending. Not built. |
| Compress bundles and the archive | It needs no new rules, and would serve old wallets too. But every node would compress for its archive, and still hash and store the plain bytes first. The index could not read one run without its whole block. DEFLATE left 16.2 bytes a spend of one sync. Not built. |
| **The device packs its segment** | Chosen: 12.1 bytes a spend in place of 27.8, with 900,000 tills (`BenchmarkVerifySyncOf500`). It shortens the device's own upload too. |

A node unpacks a sync once, as it decodes it, which costs about 34 µs for 500 spends. The ledger, the hash chain, receipts, statements and the journal's pages see only plain entries. The index notes that a run is packed in the archive.

The signature covers the head, and not the bytes. So each entry has exactly one packed form, and a packed sync is signed for another purpose. Otherwise a liar could make any number of commands out of one.

One trap: a node that has yet to apply the change of rules would refuse a packed sync as `newer_version`, and a device believes that from f+1 nodes. Such a node now says `unavailable` to a caller who knows a later epoch.
