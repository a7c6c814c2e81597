# Room to grow in the formats

## The problem

Every decoder refused whatever it did not know, and nearly all called it `malformed`. So one new verdict would have made every phone take seven honest nodes for liars, and a
new field in a grant would have made every till call a paid receipt garbled. An entry had no bit left, and a posting was an advance or nothing. After a downgrade, a device that met a new
record said that its log was damaged, and told the member to report it lost. A tab left open on an older wallet dropped the fields that a newer one had stored.
On a node, a checkpoint of an *older* version was read as if it were the present one.

## The options

| | |
|---|---|
| A version number on each message, and nothing else | It was there already. But a grant is signed once, and then shown to tills of every age, so no one version suits all its readers. |
| Protocol Buffers, or CBOR | Unknown fields are skipped for free, but a value has many encodings, and every field of every spend pays for a tag. |
| Bytes at the end that are always skipped | No way to say that a grant has a condition on it. An old till would call it good. |
| One "needs version N" number before those bytes | As small, but each version's fields must then follow all the earlier ones' for ever. |
| **Tagged fields at the end, where an even tag must be understood** | Chosen. Lightning's messages and PNG's chunks mark their fields in much the same way. |

It is in three places: a result, an update, and an entry's note. [The specification](../docs/protocol.md#later-versions) has the rules. Other things needed no room:

- **Commands.** Nodes are upgraded before the rules change, so they never have to skip anything that a device sends. A new request is a new kind of command.
- **Bylaws.** A handover is a result, so a new bylaw goes in its extension. An older console that drafts a change of committee then cannot drop it.
- **Postings.** All but a run are now a named transfer between two accounts. Dues and write-offs need a name each, and an older statement or export still adds up.

## What it costs

A plain spend costs nothing. A note, a result and an update each cost one byte. We ran the commit before and this one in turn, three times each, on an idle 32-core
machine, with `tallyline-lab run workloads/reconnect.json --scale 0.02 --time-scale 0.02 --seed 77`: two million spends, all confirmed.

| Lowest to highest | Before | After |
|---|---|---|
| Bytes up, for a sync | 6,238 to 6,265 | 6,255 to 6,389 |
| Bytes down | 11,453 to 11,532 | 11,488 to 11,556 |
| The wait, median, ms | 193.0 to 193.3 | 193.5 to 194.7 |
| The wait, p99, ms | 212 to 212 | 213 to 240 |
| CPU of all seven nodes, s | 258 to 274 | 270 to 277 |
| `BenchmarkVerifySyncOf500`, µs | 118 to 131 | 126 to 127 |
| `BenchmarkApply`, ns a spend | 54 to 64 | 64 to 66 |

The median CPU was 4% higher, so we ran four more of each, at half the scale and with seed 78, on a noisier host. It was then 4% lower: 196 to 213 s before, and 184 to 202 after.
`BenchmarkApply` took 65 to 111 ns before, and 62 to 111 after. Any cost is less than these runs can show.

## Wrong guesses

- **That an entry could have fields to skip.** A cheat would add one that no node knows. An older till would skip it and hand over the goods, and the ledger would never confirm the spend.
  So a till must understand all of an entry. And if the grant's own rules are no newer than the till's, an unknown entry is simply a forgery.
- **That an old till could just refuse a new receipt.** The payer has been charged by then, and its phone may never sync. The till now keeps the bytes, and can hand them in without understanding them.
- **That "update" could be believed from one node.** It would let one liar stop a sync. It counts as a refusal, and takes f+1.

## Not done

An older build does not pay from a device that a newer one has written new records to. It says so and changes nothing, since it cannot know what those records forbid.
