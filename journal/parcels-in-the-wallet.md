# Parcels in the wallet

[Parcels](parcels.md) give a device four calls: pack, describe, deliver and open. The wallet had to pass the files between phones, keep 200 of them safely, and deliver them with nobody pressing anything.

## Passing them

A parcel goes through the moving codes that receipts use, as `tallyparcel:` and its bytes in base64, which the frames undo again. Its file is the command line's, byte for byte. Frames hold 63 KiB, so anything larger is offered only as a file.

`BenchmarkParcel` has real wallets pack, deliver and open, and films their codes in three of the market's scenes, in which a third of the frames are lost. A time runs from opening the camera until the parcel is stored, or the reply is checked and applied. It was run once, with two browsers and seven nodes on three cores of a busy machine. Each payer also has as many unsynced payments to others.

| The device has | Parcel | Frames | Median scan | Worst | Reply | Frames | Median scan | Worst |
|---|---|---|---|---|---|---|---|---|
| 8 payments and 1 receipt | 1.2 KB | 5 | 0.8 s | 0.9 s | 2.1 KB | 9 | 1.3 s | 1.4 s |
| 5 payments, and 60 receipts from 20 payers | 8.9 KB | 33 | 4.3 s | 4.7 s | 3.7 KB | 15 | 2.2 s | 2.3 s |
| 10 payments, and 300 receipts from 50 payers | 25 KB | 63 | 8.1 s | 8.2 s | 7.6 KB | 31 | 4.1 s | 4.4 s |

Twelve frames a second, less a third, would bring 63 frames in 7.9 s. So the screen sets the time, and the wallet's own work adds little. The camera is simulated, and no real phone was timed.

## Keeping them

Only the last of these was built.

| Option | Judgement |
|---|---|
| In the notebook, or any one value | Each new parcel would rewrite all the others, up to 39 MB. A tab of an earlier release also refuses a notebook with a new field. |
| Rows of the device's table | Strangers' bytes would lie in the store on which paying depends. |
| A new store or database | A new store raises the database's version, which shuts out open tabs. A new database must be erased in step with the old one. |
| A list for each parcel and reply, and a small index | Chosen. Lists are already encrypted, durable and shared safely by tabs, and no version changes. |

A list is written before the index names it. Lists are named by 200 slots, and not by their contents, so what a crash leaves is replaced by the next parcel and needs no sweeping. A damaged list makes one parcel undeliverable. A damaged index empties the bag, and the member can still pay.

A wallet deletes the lists that it does not know whenever it opens, so it now spares those of the bag. An earlier release would still delete them, which costs a trip and no money.

A full bag refuses the next parcel. Dropping the oldest reply would be simpler for the carrier, but its sender might be the next to ask.

## Deliver first, and then sync

The first version delivered after each sync, so that replies would count the carrier's own payments. That was the wrong order. A villager who packs a parcel and then pays the ferry's fare has given the carrier a later receipt. The carrier's sync hands that in, and [the parcel then wins no refill](bugs/3600-a-later-payment-overtakes-a-parcel.md).

Changing the order is not enough, since signal may come after the delivery has failed and before the sync begins. Nor can the sync wait until every parcel is delivered, or one that the nodes never take would stop it for good. So a carrier that holds receipts syncs only once its parcels are delivered, or have failed twice while the committee answered. A test lets signal come at each of the first 24 calls. Any other carrier syncs at once and delivers afterwards, so that nothing of its own waits.

Paying with signal does not wait for a delivery, and another payee can still overtake a parcel. The sender's screen then says that the reply has no top-up.

Replies are saved when the whole delivery ends. If the wallet is killed before that, it delivers all its parcels again, which is safe.

## The download

The first load, with Brotli and the offline copy, grew from 2,315,609 bytes to 2,375,480, which is 60 KB or 2.6%. That includes the client's code for parcels, and the words in both languages. Its test allows 2,500,000.
