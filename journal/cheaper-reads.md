# Cheaper reads

## The problem
On a tenth of `federation.json` at a6f840cf, a node's own reads took 22% of its CPU, and signing for its peers took 12%. The aim was a third of that. **We reached about two thirds.**

We first believed that each read had its query's signature checked on three nodes. It had not: a peer never sees that signature. And the 22% included the hand-ins that come with a read, which were 2 to 9% of a node in our profiles, and which this page leaves as they were.

These are shares of a node's CPU, in one overloaded run at a fiftieth of the federation.

| Part of reading | Before |
|---|---|
| Three look-ups, in the ledger and the index | 8.2% |
| Three signatures, and two checks of them | 6.8% |
| Checking the query's signature | 2.4% |
| Writing the answer three times; the account's JSON among that | 2.5%; 1.1% |
| Deflating the answers of over 4 KB | 2.1% |
| Hand-ins | 2.1% |
| Hashing, decoding, timers and queues | about 5% |

So signatures were under a third of the cost, and no change to them could have met the aim.

## The result
Batches form only at the true rate, which the lab could not reach on the five cores that we had. So [a test](cheaper-reads-rate.patch) asks one real node of seven for 2,000 updates a second, with the linger fixed at its busiest, and verifies every answer.
It has 400 members with uneven histories, and an answer has 2.2 KB on average. The figure is the CPU of all seven nodes for each read, with HTTP, TLS records and idle consensus, but no handshakes. The builds ran in turn, on a machine that other work overloaded, so trust the ratios.

| | µs a read | Median wait, ms | Bytes |
|---|---|---|---|
| a6f840cf | 1,065, 1,202, 1,159 | 22 to 25 | 2,230 |
| Now, for a device of an earlier release | 911, 960, 940 | 13 | 2,237 |
| Now, with a salt | 796, 771, 751 | 12 to 13 | 2,628 |

We did not measure the whole federation again.

## Each change by itself

| Change | Before | After | Measured by |
|---|---|---|---|
| One signature for up to 16 answers | 389 to 412 µs | 225 | `BenchmarkVotes`, in bursts of 20 |
| Several requests to a peer in one message | 204 to 221 µs | 153 to 163 | the same |
| Checking queries' signatures together | 154 to 161 µs | 122 to 127 | `BenchmarkTakeQuery` |
| The account's JSON without reflection, three times a read | 6.1 to 6.2 µs | 1.4 to 1.5 | `BenchmarkAccountJSON` |
| The quickest deflating for an update of under 16 KB | 211 µs; 3,130 bytes | 139 to 147; 3,404 | 300 updates of the federation, of 6,674 bytes, with cold caches |
| No search of the database for news that cannot be there | 0.6 to 1.7% of a node | not timed | profiles |

The first two benchmarks count the whole process, so they include some tens of µs for waking its threads. They now start four reads at a time, which gives about 345 µs with no salt and 185 with one.

## How a batch is made
**Each signer makes its own tree.** One tree for all three would need a single path, and save a device 260 bytes. But one slow or differing answer would then spoil the batch for the other fifteen, and a member can make peers refuse at will. We did not build it.

**Little waits that did not wait before.** Requests and replies already lingered on their links, for up to 15 ms as the committee gets busy, and not at all when it is idle. That wait has moved to before the signing.
A node's own batch stays open while its peers sign, and is signed when the first of its answers needs it. The one new wait is for checking queries together, and is at most 5 ms.

**The device supplies a salt.** A path shows the hashes of other members' answers. A query and a balance can be guessed, so a bare hash would let one member test guesses at another's. A salt from each signer would cost 48 bytes, and need a flag besides. The device's costs 16, and is the flag.
Devices send it only from version 4 of the rules, when every node knows it. Proofs of payment and name cards never have one. A witness is any update, so version 4 takes a salted one, and looking at that found [bug 3680](bugs/3680-a-witness-that-old-nodes-cannot-read.md).

Three traps were found while writing it:
- A node that is rebuilding its index may guess an answer, and must not release its signature until its peers agree. In a batch, that signature would leave with any other answer. Leaving only the guesses out would show the asker that the node had guessed, so such a node signs all its own answers singly.
- A path passes over a hash of zeros. A lying peer could sign a tree with such a leaf, and the honest node would hand its caller a path that does not verify. The node refuses that batch.
- If one goroutine checked all callers' signatures, a stranger's flood would go first come, first served. So each caller still waits for its own turn, and the first to get one checks up to 16. One forgery makes its batch cost about half as much again as checking singly.

## What did not pay
- **The account's JSON by hand** is in the figures above, and was then taken out ([patch](cheaper-reads-json.patch)). It saved 14 µs of a read's 770, and wrote every field of an account a second time.
- **Other levels of deflating.** Levels 2 to 4 took 173 to 212 µs. Huffman codes alone took 87, but left 4,839 bytes. The stateless encoder was level with the quickest.
- **Pebble's `Get` in place of an iterator,** for the row of the account's own run: 9 to 11 µs against 12 to 15, which is 1% of a read.
- **Keeping written generations in memory.** Small runs end a generation at each checkpoint, and so make this look good. At full size a generation is full before the next checkpoint. We did not build it.
- **A binary form of the account.** JSON lets a later version add a field that old devices pass over.

## What is left
In the test above, a read's time now goes as follows.

| | Share |
|---|---|
| Three look-ups; fetching the account's own runs among that | 31%; 9% |
| Writing, hashing and deflating the answer | 12% |
| Checking the query | 9% |
| Gathering votes, with their signatures | 13% |
| HTTP, sockets and links | 12% |
| The scheduler, garbage, timers and the rest | 23% |

A third of the old cost would need fewer look-ups, or shorter answers. The news brings a payer's own spends back to it in full, which three nodes fetch and write and one deflates. Telling it only which of its runs were confirmed, and when, is the next large gain, and changes what devices keep.
Each `lookBack` also copies the ledger's state to the heap, which was a fifth of the garbage of reads.
