# Bugs that tests found

Later bugs have a page each in [bugs/](bugs). See also [the checks from outside](outside-checks.md), and [what those fixes cost](cost-of-the-fixes.md).

## A restarting node panicked when a peer asked for its blocks
Found by the end-to-end test that kills three nodes and starts them together: 5 runs of 8 failed. A node that had
caught up from the archive closed and emptied the engine's block store while it was answering another returning node
from it, and CometBFT panics on a closed store. Answers now hold a lock that closing and emptying wait for.

## Two menders of one archive volume spoiled each other
Found by reading how the node uses the store, then shown by a test. At start-up the replay and the scrubber can meet the
same damage, and both wrote the same draft file: one could put the other's half-written volume in place, or remove its
draft and so stop the node. Mending now takes a lock.

## A failed fsync of the index's folder ended the process with a panic
Found by the test that fails each fsync in turn. Pebble panics there, calls `Fatalf` if its manifest cannot be written,
and retries a flush on a full disk for ever. All three now fail the store, which stops the node with the disk's error.

## No web certificate came from an ACME authority
Found by pointing a node at Let's Encrypt's test server, Pebble (by hand; it is not in `make test`). Go's client looks for
the order's URL in a reply where the standard does not require it. `internal/node/home` now remembers the URL.

## One sharp QR code in forty could not be read
Found by the test that draws random texts and reads them back. The decoder's plain reader fails on some symbols every time,
so a receipt with such a frame never arrived from a picture. A second reader now tries each likely set of corner marks.

## The proof of a fork showed only one branch
Found by the console's browser test, which wanted both payments on the screen. When a fork met the ledger at the device's
tip, the proof held only the later command, which proves nothing by itself. A node now adds the archived command that
it contradicts.

## A device's log with a wild starting time panicked the next sync
Found by fuzzing the device's records. An entry's time is stored as a step from the one before, and the first one's starting
point was not checked, so the device wrote an entry that it could not read back. The checksums would have to be right as well
for this to happen on a disk. It is now `corrupt_log`.

## Receipts on a device that was reported lost never settled
Found while building the wallet. Settling began by reading the account, which a lost device may not do, so it never got as far
as handing anything in. It now hands in regardless, and goes by the verdicts.

## Clients buried a stalled committee, and two liars could flood it to a stop
Both found by the lab: see [hedging.md](hedging.md) and [liars.md](liars.md).

## A crowd of handshakes stopped the committee from making blocks
Found by the lab's burst at once: no block for 12 s, though every queue was within its bound. See [overload.md](overload.md).

## After a failed sync, an expired device gave the wrong reason
Found by the wallet's expiry test on a busy machine, when a background sync fell between the expiry and the payment.
Preparing a sync surrenders an expired grant, so with no signal the device then said `over_grant` and "no grant". It now
keeps the old deadline, and says `grant_expired` until the committee has answered.

## The lab picked ports that the kernel also gave out
Found by four soak seeds in 204, on machines whose outgoing connections take ports from 16384 up: a node could not
listen, and one run waited two minutes for it. Local committees now pick their ports below 16384.

## The checker took a lawful advance for an early reclaim
Found by two soak seeds. The hold was a grant whose reply had been cut off; [checker.md](checker.md) has the story. The
same kept records passed once the checker was mended.

## One lying proposer could crash any honest node
Found by the security review, as were the next nine; each has a test that failed first. CometBFT panics if it holds a block with the
header that the others voted for but other bytes, or if a block is dated so late that no vote can follow it. Blocks from peers are now
screened ([more](security-review.md)).

## A cheat could pay with receipts that never settle, and never be barred
It had only to leave a gap before them. A tail that is not full and leaves a gap now bars the device, and a payee is warned of a receipt
so far past its grant that a full tail may not reach. Such a receipt is [now pending](bugs/405-receipt-that-cannot-settle-called-good.md).

## Any member could fill every node's memory with orders
Each was remembered until a date of the member's choosing. The ledger now keeps 256 for a key, and refuses more.

## Nobody could stop a member from filling the archives
A device may sign any number of surrenders, and they were taken at the full rate even when it was lost, barred or suspended. Such a
device's syncs that can move no money are now taken at 100 bytes a second. They are not refused, since an honest device makes a few.
That did not stop a lying node from ordering them, so the ledger now gives each device [a budget](bugs/202-one-member-fills-every-archive.md).

## A thief could hold up the report of the theft
A node charged all of an account's orders to one allowance, which the stolen phone could use up with pauses. Each key now has its own.

## One address could take all of a node's connections
A connection with a request under way was never closed to make room, and over HTTP/2 a caller can always have one. Those beyond an
address's share now make way for other addresses.

## A lying node could exhaust a peer by reconnecting, or by asking for its archive
Links were counted only while open, though their handlers lived on, each with a message: 120 after 120 reconnections. Spans of 15 MiB were
read for any number of calls at once. Handlers are now counted, and a peer is served one reply at a time, at 128 MiB/s.

## A lying node could have votes sent to it in a tight loop
It describes itself with a list too short to note them in: 53,000 messages a second. What CometBFT sends to a peer is now paced.

## A device added with an invitation went unnoticed
Replacing the invitation's key does not remove it. The wallet now names the account's other devices beside the new recovery sheet.

## Two smaller ones
A reference such as `eggs;=1+1` became a formula in spreadsheets that split at semicolons. And a charter could list a steward with no key,
which is the zero key, for which anyone can sign.

## A returning node could wait for ever for a block that had just been pruned
To start, a node needs the engine's block at its archive's height, but it gave up only if its peers had also pruned the block after. Found by
reading, then shown by a test. It now goes back to the archives in that case too.

## The slow liar was not as slow as it meant to be
It looked for proposals in the wrong byte, so it held them 120 ms and not 250. Found while explaining a median that was too high. It now finds them.

## A sync that overlapped the tip kept memory that was not counted
Found by the security review, on reading the change that made applying faster. The ledger's memory of recent heights shared the new
entries' slice with the whole segment, and counted only the new ones: 24 KB held for a sync with one. They are now copied.

## A node said that it was ready before devices could reach it
Found by the test of browsers' requests, once, with the race detector on four busy cores. Its ports were opened side by side, so
`/readyz` could answer first. The operator's port now opens last, and a test holds the others back to show it.

## `up` could give credit away, or leave a folder that never starts
Found by trying each of its flags in turn. A committee founded with `--no-demo` got three demo accounts when it was resumed without
that flag. And on a port that was taken, it wrote a charter that fixed that port for good before it failed.

## The test of a damaged wallet raced with the wallet
It failed once on four busy cores. It deleted a record while the first tab still ran, and that tab's next sync compacted the log from its
memory, which made it whole again, with the payment. One forced sync showed this every time. The test now kills the browser first.

## A restored backup called a payment refused that its payee had been paid
Found by [the stories](stories.md), as were the next two. A backup held a payment that was saved and not yet confirmed, and its
original then handed that over. Once the copy knew what it was, it listed all of its unconfirmed payments as refused, which tells
a member to pay again. It now asks the committee about each.

## A backup that had missed one sync took an old grant for a new one
Its request had the number that its original had used, so the ledger took it for a retry and renewed nothing, while the device
counted a new lifetime: it would have paid for two weeks from a grant that was held. A retry is now stale after an hour, and a
device that is given a grant older than its request knows that it is a backup.

## A clock that was put right during a sync aged the new grant
The device subtracted its wait for the answer from the block's time, to tell how slow its clock was. But a clock that is three days
slow and is put right as the signal returns looks like a wait of three days, so the grant ended three days early. A real wait was counted
twice if the clock was put right later. Our first fix mended only that, and 20,000 more stories found the rest. The clock is now compared with the
ledger's own date for the grant, so a request that is slow to arrive can give a grant that ends with the ledger's, and not before it.

## A grant that was renewed while the clock was being set kept its old date
Found by the soak, once its clocks jumped. The request's date was useless, so the device went on timing the grant from the one before,
and refused payments that it covered. The answer now dates it.

## A recovery waited for ever if only a liar held the last handover
Found by the simulation, in one seed of 1,200, and now held by a test of its own. The stewards had the handover from the liar, and ordered a recovery of
an epoch that no honest node knew of. The order now carries it. [The simulation's page](simulation.md#what-it-found) has four more: an index that panicked after its manifest was cut short, a node that a power cut at its
first start kept from ever starting, an archive that a power cut marked as not intact, and an order that raced with the end of the last recovery.

## A payer was told "confirmed" for a spend to an account that a recovery had lost
Found by reading a planted bug that no test noticed. A device remembered the most accounts that it had ever been told of, and took
any spend to a lower number as safe from bouncing. A recovery that accepts a loss can lower that count. The device now goes by the lower of the two.

## An order could take effect twice
Found by reading. A client dated an order by the last time that it had heard, and drafted it afresh if it was told that it had expired. But a
first copy could take effect just before that, lose its answer, and be forgotten by the time of the retry. It now always asks the time first, and never drafts twice.
Orders have since got [one rule](bugs/302-a-correction-sends-the-mistake.md), under which a client signs afresh only after a final refusal.

## The checker missed a last give-back whose answer was lost
A soak reported 11 units of escrow gone. The record showed a device signing just those back as its last act, and losing signal. The checker took in
give-backs only when something later touched the account. The ledger was right; the checker now takes in the rest at the end.

## The test of remembering handovers counted an earlier question's calls
It failed 6 times in 300 on a busy machine, and never on an idle one. A client that has its answer abandons its other calls, and one
whose goroutine had not yet started was counted against the next step. The count now waits until every goroutine is at rest.

## A starved committee gave the junk liar no chance to lie about history
The lab's test failed at a load of 170 on 32 cores, because it demands that each lie was really told. A peer gives news every 32 blocks, and six seconds
had fewer. The liar now volunteers false news after every block, which is what a real one would do.

## The test of alerts waited for calm on a disk that was filling
It failed once on a busy machine, without saying which alert stood. Filling the disk on purpose gave the same: `DiskFilling` rightly foresaw a full
disk within two weeks. The test's quicker clock now covers that forecast too, and the window of `SlowSyncs`, and a failure names the alert.
It named that one again once the disk had under a tenth free, so the test lowers that threshold too.

## The lab gave busy nodes 300 ms to say which lies they had rejected
At a load of 320 on 32 cores, the test of lies found that none had been rejected. The counts are read after the fault, a node that was late counted as
zero, and the report did not wait for them. It now waits up to ten seconds. That this was the cause is inferred: the run's folder was not kept.

## A request that left before the handshake raced with it
Found by the race detector, in the browser's and the node's tests. quic-go reads the node's parameters without a lock when a stream is opened. That is mended in 0.67, which the
libp2p that CometBFT needs does not build with. The client now opens its early stream only while no datagram has come, and otherwise once the handshake is done.

## A receipt on a lost grant was sometimes called good
The test of the runbook for snapshots failed one time in four. A payee took a grant for lost only if it was higher than the handover that
accepted the loss, but a committee that has been put back may grow past that height before it is stopped. Every grant from before such a handover is now in doubt.

## A wiped node in a recovery asked for the archive only once
Found by the test of wiped nodes, on a busy machine. The order restarts every node, so its peers were not there when it asked, and it went back to
fetch only if it was far behind. It stayed empty for the whole recovery. It now goes back once for any block. With its first fetch left out on purpose, the test hung before this and passes now.

## A seed of the simulation had two runs
Of 19 seeds at fda1838, seed 3 took one of two courses on a busy machine, about equally often. They part where a wiped node picks a peer to fetch from. The folder's name and
address randomisation are not the cause. With the collector stopping the world and no preemption by signal, 30 runs of 30 agreed, so seeds now run that way. **The cause
is not proved:** 10 of 10 agreed too under a `GODEBUG` that does nothing. The check that a seed repeats now prints where the runs part.
It failed three more times, and seed 808001 at ff93e29 let us repeat that: 7 of 120 runs took another course. Go's scavenger, which gives memory back to the system,
still woke on real time. With it switched off in the simulation's build, 170 runs of 170 agreed, 90 of them side by side with the old build. We have not shown that the earlier cases had this cause.

## The test of abuse needed a machine that was not starved
At a load of over 400 on 32 cores, the attackers got 25 commands confirmed in their six seconds. A device may send about 100 at once, so none was told `busy`, which the test demands as proof
that the attack happened. No promise was broken. The lab's faults lasted for a time, not until they had had an effect. [A flood now goes on](bugs/603-checks-that-fail-by-themselves.md).

## A retried order to recover was told that it had failed
Found when a test ran 32 times at once. Such an order was not remembered, since naming its epoch makes it work only once. So a hedged copy
that came after the handover got `bad_committee`, and "draft the order again". It is now remembered like any other.

## A slow sync left the wallet saying that there was no signal
Found by a browser test at a load of 200 on 32 cores. After a member set an amount to carry, the wallet waited three seconds for the sync, and then said that
the choice "takes effect when there is signal". It went on saying so, with the old figure, after the sync had worked. That screen now follows the sync.

## A closed account's limit rose again
A market with another bug planted also broke `orders_hold`, once in 28 runs. Its report was not kept, so we looked for what could break it, and showed this with a transcript.
Income lowers a closed account's limit as it is read, but the stored limit only at the next sync. That sync first repaid an advance from the stored limit, which took the limit
from 7.00 back to 10.00. It now repays only from credit that is free or has just been given back.

## A test of costly blocks failed under the race detector
At db1ef3c, on 32 cores at a load of over 100, a sync in `TestLong_ASlowerNodeIsNotLeftBehindByCostlyBlocks` took more than its 30 s. The slower node was not left behind: it had applied 20 blocks, and its peer 21.
The race detector makes a signature 4.3 times as slow to check (163 µs against 38), so its nodes had a fraction of the speed that the test assumes. It also fails alone under the detector.
The test keeps its limits and its load, and CI now runs it alone and without the detector. The other three tests of costly blocks still run under it.
Someone else checked this change: the test passes alone, with a slowest sync of 11 and 17 s, and fails without the pause for certificates.
The weakness behind it was real: nothing bounded the signatures in a block but its size. That is [now fixed](bugs/112-a-block-of-too-many-signatures.md), and the test is back under the detector.

## Four tests of memory failed under the race detector
At 402feeb the tests in `answer_memory_test.go` grew a node by more than their 512 MiB. They read the process's resident memory, which under the detector includes its shadow of the heap.
They keep their limit and their load, and CI now runs them without the detector. It had reported no race in them.
