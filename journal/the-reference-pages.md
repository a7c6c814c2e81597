# Holding the reference pages against the code

**The problem.** Version 4 replaced the way in which receipts are handed in, and added parcels, proofs of payment, pledges and proxies. Each change patched the specification where it touched it. Nobody had since read the reference pages against the code, and the specification still had remarks on earlier versions.

**The method.** A model that had not written that code read the transport, the room, waits, relays, cut syncs, parcels, batches, proofs, pledges and memos field by field, in `protocol`, `client` and the node. It found the differences between versions by listing every place where the code asks for the version of the rules.
It read the code, and wrote no client. Of orders, receipts and results it compared only what has changed since release 3.0.0. It did not check the figures of floods in SECURITY.md.

## What was untrue

No field was in the wrong place or of the wrong type. The faults were in the rules around the bytes.

| Page | It said | The code |
|---|---|---|
| Protocol | A device gives way to refills if its block had 250 commands or more. | A device cannot know that number. It takes 2^k - 1 for a path of k siblings, so a block of 129 commands can be enough. The constant in `client/knock.go` still says 250. |
| Protocol | A node says `unavailable` if it has not reached the caller's epoch. | It does that only in place of `newer_version`, and only to a command. |
| Protocol | A visit's query is passed over if the node is crowded in a rush. | It is also passed over if the sync is refused, or its result has no standing. |
| Protocol | A wait's connection can be used again. | A node that cannot keep the caller waiting hangs up. |
| Protocol | A parcel's reply may have `no_news` in two cases, and is padded to its doubled room. | It may also when the sync has no standing. The padding stops short of 192 KiB. |
| Protocol | A relay is made for a hand-in that comes with a query. | It is made for a parcel's too, and only if the sealed signature is valid. |
| Protocol | A pledge's `ref` is an ordinary text, of up to 64 bytes. | It has from 1 to 32. |
| Protocol | The table of queries did not let a bookkeeper read. | A bookkeeper may ask `account` and `statement`, as the table of orders said. |
| Earlier versions | Version 4 added only pledges, memos and their query. | It also added the cuttable sync, the relay and signed tails. Some differences of versions 1 and 2 were on neither page. |
| Security | Tiny payments tell only 20 names "under version 2". | That limit began with version 3. Version 2 tells every name. |
| Security | Every decoder of a file that people pass around has a fuzzer. | A proof of payment has none, and nor has a memo's body. |
| Security | A carrier can only lose, delay or measure a parcel. | It can also delay another parcel by replaying old ones, which is [bug 3754](bugs/3754-replays-delay-an-overtaken-parcel.md). |
| Go packages | `Sync` fetches the rest of the statement. | It fetches about 10,000 old lines at a time, and none in a crowd or while receipts wait. |
| Lab | Devices share the checking of notices. | Nodes no longer send notices. |
| Simulation | It does not find all the planted bugs. | [Its last recorded run](simulation.md#the-planted-bugs-after-the-restart) found all 19. |

## What another client's author would have lacked

The specification had no rule for a reply to a parcel from before an accepted loss, or for a node that offers room for fewer than four hand-ins. It left out the node's limits on headers and idle connections, the wait of a command behind a proxy, and the encoding of a memo's body.
SECURITY.md said nothing of what a proxy can do, or of proofs that are forged with retired keys.

## What it cost

The seven pages grew from 31,062 words to about 32,900. We had meant to shorten them, but found few repeats. Nearly every sentence of the specification is a rule, and a rule is longer once it names its subject.
