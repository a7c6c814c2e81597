# Reviews

Each pass is by a model that wrote none of the code, and a finding counts only with a test that fails. Later passes give each finding a class:

| Class | The finding |
|---|---|
| A | breaks a promise, or forks, crashes or halts the committee, with at most f faulty nodes |
| B | misleads or blocks an honest person in ordinary use |
| C | lets a tampered or copied device cheat somebody |
| D | takes more than f faulty nodes, a rollback, or several rare mishaps together |

## Payments, first pass

Commit `495a717`. Twelve findings: 2 of lost money, 6 wrong answers (two of which also blocked a payee, and two of which need a rollback), 2 of a blocked
honest device, and 2 minor. The packages' tests caught 9 of 10 planted bugs. The one missed, a statement's line matching a receipt with another
reference, now has a test for each field.

| Class | Finding | Fix |
|---|---|---|
| lost money | Retiring a restored backup voided its original's last receipt. | Credit goes back by [a field of the request](giving-back.md#restored-backups), which takes no entry's number. |
| lost money | So did a backup that only synced, if it could not tell that it was one. | The same. The receipt is paid from free credit, and waits if there is none. |
| blocked | An original that was taken for a backup could not give up a held grant. | Giving up a grant can no longer fork, so any device may. |
| wrong answer | A cheat's replays of its own receipts kept its fork from being handed in, and its payee from reconnecting. | A node with no room for a replayed hand-in still compares it with the archive, and then says `nothing_new`, not `busy`. |
| blocked | Replays of a sync that a hand-in had outrun used up the device's own share. | Shares go by what a command would do, judged by the code that applies it. |
| wrong answer | A member's forged grant left its payee pending for ever. | The till keeps the grant, and checks it once the hand-in has shown it the present committee. |
| wrong answer | A steadily slow clock let an idle device pay past expiry. | [No rule can tell](device-clock.md#what-it-cannot-do), so the device warns of the clock, and of the grant. |
| wrong answer | A restored till called a used receipt good. | It is pending as `restored_till`, unless its invoice or its grant is newer than the restoring. |
| wrong answer | After a rollback, a receipt on a lost grant was called forged, and its payer charged. | It is pending as `lost_grant`, and waits for its payer. |
| wrong answer | After a rollback, a spend to a lost account was called confirmed. | The count of accounts can fall, and a device that rejoins asks again about every spend that it lists. |
| minor | A barred device that was reported lost never heard so; one taken for a backup kept its grant. | `lost` comes before `barred`. Any lost device now gives its grant back. |
| minor | 500 small entries pushed an overspend out of a receipt's tail, and nobody was barred. | A standing has a masked sum of the log, against which the ledger checks the receipt's total. |

### Their relatives

- The old test of whether a command was a replay was a second, rougher copy of the ledger's rules. It also missed syncs and hand-ins with a gap,
  and syncs that build on a lost answer. The ledger's tests now hold the forecast against the outcome, for every block of one command.
- A sync whose answer was lost is itself a replay, so anyone who had its bytes could keep its answer from the device. Such retries have a share
  apart from older commands, and past it the node gives its last answer again.
- A receipt that was pending as expired was refused on the verdict `ahead`, though its honest payer would later be charged. It now waits.
- A spend that had bounced before a rollback, and was paid when it was handed over again, stayed refused on its payer's list.

### Options for the hidden overspend

| Option | Why not |
|---|---|
| Bar whoever overspends with a full tail | It frames an honest device whose grant a rollback lost. |
| Count what was spent since the last grant | The cheat asks for a new grant after its padding. |
| Have the receipt sign its grant's request number | A ledger that was put back can come to the same number with another grant. |
| Put the log's sum in the standing | Every payee would learn all that the payer has ever spent. |
| **The same, masked by a hash of the log's secret first head** | Chosen. It costs 8 bytes in each answer and receipt, and 16 in each device's row. |

### What cannot be told

- **Who forged a grant, to the ledger.** The forger signs only a spend beyond a gap, and an honest device whose history a rollback lost signs the
  same. The payee keeps the hand-in, which names the device, for the stewards.
- **Whether a restored till's original took a receipt.** Showing a receipt leaves no trace outside the device that was shown it. So the warning says that being
  confirmed will not show the payment to be new. A copy of a whole disk cannot warn until a sync shows that its original went on.

## Payments, second pass

Commit `a681e05`. Eight findings: 4 of lost money (one of which also barred an honest device, and one froze credit), 2 of a blocked honest device, 1 wrong answer, and 1 minor.
The tests caught 8 of 10 planted bugs. The two missed, a release that leaves out the spends beyond its segment and a debt that is never paid down, now have tests.
Five findings had one cause, and [one rule](giving-back.md#one-rule) replaces the cases that they lay between.

| Class | Finding | Fix |
|---|---|---|
| lost money | A lost device released one unit, and could spend again all that it had ever released. | Each released grant has its own time, and a report of loss fixes the sum. |
| blocked | The node's own replies paid for a stranger's place, so 1.7 Mbit/s held them all: 0 of 100 honest calls got in. | Only an answer to a signed request pays. 100 of 100 get in. |
| lost money | A lost phone's backup synced once; a late receipt was then refused, and the device barred. | A report of loss stops the payees' clock. No spend within a grant bars. |
| lost money | A member paid, released from a copy and set a cap of 0, and the payee waited for ever, unseen. | What comes in time is a debt that no cap reaches. The stewards see what each device owes. |
| lost money | A cap stranded an honest receipt, and kept credit for it from a sibling. | The same. No credit is kept for what a cap forbids. |
| blocked | Retiring a stopped copy reported its live original lost. | Retiring hands over the log first, so a copy that did not know stops too. |
| wrong answer | A pending receipt could be shown again and again, with the same answer. | It is `already_received`, in words that say it is still pending. |
| minor | Credit was kept for ever for a receipt that a fork had displaced. | It is kept until the device is barred, or nobody has shown the receipt for a claim window. |

Their relatives: a pause did not stop released credit; a lost device's sync was taken for futile though a released grant covered it; and a waiting spend could draw on a limit that had been lowered.

## Payments, third pass

Commit `d5385b6`. Six findings: 2 wrong answers (one of which also lost payees' money), 1 of lost money, 1 of a blocked honest device, and 2 minor.
The tests caught 9 of 10 planted bugs. The one missed, a surrender that keeps its open requests, is by reading nearly without effect, and still has no test.

| Class | Finding | Fix |
|---|---|---|
| wrong answer | Five stalls each handed in an entry 1 on a released grant, and nobody was barred. | [Spends that wait are part of the log](giving-back.md#spends-that-wait-are-part-of-the-log), so any other is a fork. |
| wrong answer | A waiting spend's receipt, made again, was refused as beyond its grant. | It is `no_receipt`, in words that say not to pay again. |
| blocked | A slow clock that was put right counted its grant from a stale block. | If clock and block disagree by an hour, a second exchange dates the grant again. |
| lost money | A thief showed one spend before the report of loss, and was paid another a year later, unseen. | Only the spend that was shown is paid. The view has all that a key can draw. |
| minor | A suspended account could spend a grant that was a year dead. | A suspension stops late spends, as a pause does. |
| minor | A payee shown both sides of a fork threw the second away. | It keeps the second, and hands it in after the first. |

Their relatives: a bar did not stop late spends; a backup that lacked a waiting spend was refilled; one that forked from a waiting spend did not stop; and the
stewards' proof needed the waiting side of the fork. The stories now draw forks among waiting spends, receipts made again, and suspensions. They found one
more at once: a device whose spends waited handed in the income that would pay them, and did not sync again.

A grant can still end early if signal is lost between the two exchanges, or if the clock is slow by just as much as the block is stale. Both need
a command in a stale block, which honest voters refuse unless 2f+1 have prevoted for it.

## Payments, fourth pass

Commit `fbac905`. Seven findings: 5 wrong answers (one of which also lost money, and two of which need one liar) and 2 minor. The tests caught 7 of 10 planted bugs.
The three missed now have tests: a bar that leaves an earlier cap's excuse standing, a surrender that keeps its open requests, and a receipt forgotten with its rival.

| Class | Finding | Fix |
|---|---|---|
| wrong answer | One liar's `not_cleared` made a timeout look like a verdict, and the payee dropped its proof of a fork. | A timeout is always `unavailable`. Only a change of committee gets a node's account of it. |
| wrong answer, lost money | A liar answered a backup with its original's confirmation of the same bytes. The backup paid, and was barred. | Each sync has a random nonce, which costs 8 bytes. |
| wrong answer | A fork beyond a gap was handed in once and thrown away. | It is kept, and handed in at each sync, until f+1 nodes say that the payer is barred. |
| wrong answer | A paused device with a slow clock paid from a grant that it had seen certified as expired. | A certified time past the expiry ends the grant, whatever the verdict or the clock. |
| wrong answer | A lost phone whose spends waited heard only `no_credit`, and went on paying. | Every standing says whether the device is lost, which costs a byte in each answer and receipt. |
| minor | Settling learnt of the loss, and the device went on paying. | It then syncs, and stops on the certified answer. |
| minor | A fork of a forgotten receipt was called settled, and not kept. | It is `old_receipt`, which claims no payment, and it is handed in once. |

Their relatives: the same false verdict ended an ordinary hand-in, and put the liar's words in the error of any call that timed out. An old answer also fitted a sync that asks
for nothing, on which retiring relies. `gap`, `ahead` and a sync that asks for nothing hid a loss as `no_credit` did.

### What is left

- A payee who holds both sides of a fork beyond a gap could have the payer barred at once, by an accusation. It only waits for the gap to be filled, and hands its proof in at every sync meanwhile.
- A steward whose change of committee times out is shown the words that most nodes used, under one node's name. They may be a liar's.
- Only a sync's answer ends a grant by certified time; the time of an update does not.
- The findings and their fixes were tested on simulated nodes, not under load, and no reviewer has yet had the fixes. The pass left out the wallet, the command line and the nodes' API.

## Payments, fifth pass

Commit `7cf609e`, after [the redesign](fewer-cases.md). Ten findings: one of class A, seven of class B and two of class C. The tests caught 7 of 10 planted bugs.
The three missed now have tests: a refused part that lowers what is left, and a pending receipt that can be refunded, or that counts as arriving.

| Class | Finding | Fix |
|---|---|---|
| A | A lost device of an account with five others showed a waiting spend. Every node panicked, and again on replay. 9,000 stories had just found it too; the usual run had not. | A lost device fetches nothing, so the policy never sees six devices. |
| B | A part that was refused after the rest was paid still counted, through the rest's reference. | It is owed again, and a request made after that is marked. |
| B | A fetch that fell short won an ordinary refill, even for a spare that had surrendered. | It wins nothing. |
| B | A refused `pay --fetch` went on to sync, and gave credit back. | It only reads the account. |
| B | `receive --request` added up every customer's fares for a standing request. | It takes only a single request. |
| B | `refund` paid back again what another device had. | It counts the statement that it keeps. |
| B | The wallet kept the account that it read to explain a gap, and showed a receipt as both balance and arriving. | It does not keep it. |
| B | A fetch whose answer is lost stays on that device. | None: the committee cannot tell it from a payment made with no signal since. It is documented. |
| C | A till called a fork good although its history had another entry with that number. | It looks there too. |
| C | Being reported lost erased being a copy, which then gave back its original's grant. | The reasons for stopping are a set. |

The pass left out load, lying nodes, crashes between steps, rollbacks and handovers.

## Payments, sixth pass

Commit `517fa46`. No class A, so the passes stop here; four findings of class B, two of class C and one of class D. The tests caught 8 of 10 planted bugs.
The two missed now have tests: pins that are dropped one at a time, and a balance that is kept while receipts wait.

| Class | Finding | Fix |
|---|---|---|
| B | A payer wrote 50.00 for 100.00 in a reference, paid that and then 0.01, and the till said "paid in full". | The rest of such a bill is a new bill. Until some of that is paid, the history does not show it as owed. |
| B | On the command line, a payment that had been in the statement for two days was a good receipt at the till that had asked for it. | The history is checked at every till. |
| B | A debt left `tallyline payments` after 100 newer lines. | An open bill's lines are kept, unless one sync brings 100 lines and so may have skipped the rest. |
| B | A sale that was called off and refunded showed as owed for ever. | A refund of a part closes the bill. |
| C | A bill in five parts got past a till's terms. | The terms apply to the whole bill. |
| C | A receipt that is dated two days ahead passes the check against the history, at another till, two days later. | None: a statement's line has only the payer's date. It is documented. |
| D | Deleting a folder's lock file stops its device, as a copy. | None: the message says how to go on. |

The pass left out torn writes, changes of committee, rollbacks, the screens, and real nodes under load. [What these fixes left open](fewer-cases.md#what-the-reviews-left-open) was mended later.

## Payments, seventh pass

Commit `24d1381`, which had those later fixes. No class A; four findings of class B, three of them in the fixes, and two of class C. The tests caught 5 of 10 planted bugs, all in new code.
Of the five missed, three now have tests, and two were in code that has gone.

| Class | Finding | Fix |
|---|---|---|
| B | A failed fetch undid a sync that overlapped it: 5.00 fell to 0.05. | Taking a fetch back cuts nothing, and a sync whose refill was withdrawn asks again. |
| B | On an empty device, taking a fetch back counted as a surrender, and the spare took its share. | A release says whether the device stays. |
| B | A paid bill was owed again once its last part, confirmed first, left the newest lines. | Both front ends look at all of a bill's parts. |
| B | A request for any amount was said to be overpaid. | It no longer is. |
| C, twice | A part of 0.01 that said 0.01 was due wiped a debt, even as a forgery that the till had refused. | The payee adds up the parts, and does not trust their references. |

The pass left out load, rollbacks, thieves, orders and the screens.

## Payments, eighth pass

Commit `f3c3993`, with dues, leavers and the inbox. **No class A;** three findings of class B, three of class C and two of class D. The tests caught 5 of 10 planted bugs.
Each of the five missed now has a test, which was seen to catch it. The planted bugs were not run against the browser tests or the lab's market.

| Class | Finding | Fix |
|---|---|---|
| B | A closed account's working phone never gave its expired grant back, so the leaver could not be paid out. | The ledger answers `held`. We first had the device surrender on `suspended`, but a test showed that this took a suspended member's grant too. |
| B | After a pay-out timed out and landed, the next one just like it was called done, and paid nothing. | Over an hour after the last try, the command fails with `done_before`. |
| B | A retry with the two keys in the other order paid twice. | A retry finds its order whichever key comes first. |
| C | A steward called a spend displaced while it was only unconfirmed. The look-up passed it, and the payee was paid twice. | Each steward who approves refuses that. |
| C | The same fare on both sides of a fork could not be made good. | [A number pays a payee once](dues.md#two-sales-under-one-number). The refusal says to pay for the second sale with a pay-out. |
| C | Recouping took the other side of a fork, so a shop had 70 of 90. | Left, under the same rule: the stewards pay the rest with a pay-out. Nothing tells them that it is owed but the payee. |
| D | Lowering the threshold let anyone carry out an old proposal that the others had declined. | The order that lowers it says to withdraw such proposals first. |
| D | A leaver's advance under a lost phone's hold could be neither repaid nor written off. | The refusal leads to [a way to collect it](../docs/money.md#leavers-and-losses). |
| found while fixing | A claim of 19.99 for a paid sale of 20.00 passed the look-up. | It no longer compares amounts. |

## Payments, ninth pass

Commit `ac954bc`. **No class A;** six findings of class B, none of class C, and three of class D. The tests caught 8 of 10 planted bugs. The two missed, a lost device
as the one that takes a typed payment's receipt and a refund of a pending receipt, now have tests. The browser tests and the long tests were not run against them.

| Class | Finding | Fix |
|---|---|---|
| B | After a part of 90.00 was refunded, the last 10.00 made a bill "paid in full". | The till counts each part less its refunds. It searches its whole history once a bill has two parts. |
| B | A typed payment's receipt was good at a second device: a replaced main device, or one with no view of its account. | Both keep it as pending. Doubting alone would have stopped a new till that has not synced, so adding a device now reads the account. |
| B | A lowered limit never took hold of a device that was set to carry more, and kept syncing. | It is [advised to give back](giving-back.md) what the limit lacks, and no more. |
| B | An unanswered order could undo a later one, through a withheld approval, `--propose`, or closing the account. | A proposal first settles the key file's unanswered orders, and closing and limits overrule each other. The command line [keeps an approval](inbox.md) like an order, which is only part of a fix. |
| B | Running `levy set` again said "done" while other dues were in force. | It sets the dues afresh, with no second charge. |
| B, from reading alone | The console drafted a second pay-out if "30" was typed again as "30.00". | It knows a form again by the order that it parses to. |
| D | A pay-out whose answer could not be printed was paid twice. | The order is kept until its answer, or `done_before`, has been printed. |
| D | Next week's wage was taken for a repeat if its first try timed out. | After a gap of an hour, further tries do not reset the order's date. |
| D, from reading alone | A fetch could renew an abandoned hold without being met. | It was real. No advance is counted on the fetching device's own hold, so the answer is `no_credit`. |

Left unfixed:

- An approval that a node holds back can still undo a later order from another key file, or from the console. The reviewer's test of that in the steward package was not run again, and should still fail. `order submit` keeps and settles nothing.
- An equal payment within an hour of an unanswered one counts as a second try. An answer in plain text that cannot be written still exits 0.
- Giving back is only advice. A changed client that ignores it can keep renewing what it has, but wins no more. A device that only fetches gives nothing back until an ordinary sync (read, not tested).
  Of two devices that are set to carry more, the first to sync bears the whole shortfall.

## Consensus, first pass

Commit `0aeadcd`. Seven findings were proved: 2 forks after a rollback, 3 lasting halts, 1 of bloat and 1 minor. Three more, all minor, were only read.
No fork by liars was found, and no crash by a message.

| Class | Finding | Fix |
|---|---|---|
| fork | A certificate that was both higher and later than a rolled-back ledger proved nothing. | The node has it ordered, and [stops if its block is no higher](recovery.md#rollback). The rule of times is gone. |
| fork | Any handover made the proof of a rollback void. | It binds while f+1 of its signers are seated, and until a handover says that a loss was accepted. |
| halt | A liar that answered first with one true block held a fetch to three blocks a second. | A short reply counts only if no other comes. 4,096 blocks take 6 s with two such liars or none; 189 had come in a minute. |
| halt | Nodes that got the order to recover late sat out blocks that needed them. | The order counts throughout the epoch that it begins. |
| halt | A block of over 5 MiB could not be mended at 50 Mbit/s. | f+1 peers agree on its hash, and one sends it. |
| bloat | While no block was decided, a liar added 8 MiB to the window every 10 s. | A lane is emptied only once between blocks. |
| minor | Hedging fetched 28 MiB as 100 MiB, in 17 s. | Bytes that arrive put the hedge off, by the time that they take at 17 Mbit/s. It is now 28 MiB, in 5 s. |
| minor | Only a proposer checked that a block's time was fresh. | Voters do too, unless 2f+1 have prevoted for the block, as in Tendermint's proposer-based timestamps. |
| minor | A silent node of the last committee kept a fetch from giving up. | Only the present committee's silence counts. |
| minor | The last committee's nodes counted in timing the uplink. | Only the present ones are timed. |

### Their relatives

- A liar could also drip the runs that are fetched backwards, and keep a fetch going past its goal. Those runs have the same rule, and a fetch ends within four replies of its goal.
- A liar's proposals could fill the window too, round after round. What is fetched for one proposer between blocks is now capped.
- A stop for a rollback ended with any handover, and a block that a recovery had left out could have set one off. Only certified blocks are compared now.
- A node that was started before it got the order to recover ignored the order.

### Options for the dripping liar

None but the last was built.

| Option | Why not |
|---|---|
| Give each peer equal time | A dead peer gets its share too, and an honest reply is still overtaken. |
| Ask for what a peer can send within the hedge | Certificates are 1 MiB apart, so on a thinner line the liar wins again. |
| Let an overtaken reply finish, and use the rest of it | It needs several fetches open at different heights, in both directions. |
| **A reply wins only if it reaches the goal, or is a quarter of the largest** | Chosen. To win, a liar must serve about as fast as the others. |

### What is left

- A recovery's offer may hold commands at the time that the committee stopped, a change of committee among them. An honest archive may hold the very same, so no voter can refuse it.
- A liar can hold up one fetch for 8 s by sending rubbish fast, and is then asked last. Below 17 Mbit/s, hedging still fetches several copies.

## Consensus, second pass

Commit `5ce0410`. Six lasting halts were proved, all in or after a recovery, and two minor faults were read. No fork was found, and no crash by a message.

| Class | Finding | Fix |
|---|---|---|
| halt | A liar's winning offer held a block of nearly 16 MiB, which no node could fetch afterwards. | One limit of 8 MiB, in the engine and wherever a block is decoded. |
| halt | A second order stranded the blocks that had won the first recovery. | A node adopts them whenever it knows their handover. |
| halt | After an accepted loss, one liar replayed a handover from the lost epoch, and all followed it. | Votes are signed under [the hash of the handover that began their epoch](recovery.md#rollback). |
| halt | Anyone with a certificate from the lost epoch stopped the committee again. | The same. |
| halt | A liar that was left out blocked an accepted loss, with a high certificate whose blocks it never served. | Only blocks that have been served interrupt a recovery. |
| halt | One honest archive alone had the blocks of fast clocks, and the others refused them. | The log says so, and the stewards' order can say how fast the clocks were. No node can tell those blocks from a liar's. |
| minor | A stale order erased the proof of a rollback from the disk. | No recovery removes it. |
| minor | A liar's offer could add 1 GiB to every archive, held in memory meanwhile. | It may add 24 MiB, and more only as the recovery waits: 1 GiB after 67 minutes. |

### Their relatives

- The engine's votes and the recovery's nominations from a lost epoch would have counted again too. They are signed in the same way.
- A node that was left out, and did serve the lost blocks, made the others exit as diverged in the middle of an accepted loss. They now go on.
- Certified blocks that were few but large did not count as being far behind.

### What is left

- The *first* handover of a lost history still verifies, since its own epoch was not lost. For a while the stewards could [give it up](recovery.md#rollback); it is now a clear stop.

## Consensus, after the halts

Commit `2341d41`. One finding of class A, and no fork or crash.

| Class | Finding | Fix |
|---|---|---|
| A | Two liars and one slow honest node starved every command, while empty blocks were decided. With no slow node, liars could cause stalls of 15 to 30 s by making one vote late. | [Timeouts rise after any height that needed a second round](halts.md#timeouts). |
| only read | A liar that repeated a bundle in its reply ran up an honest proposer's debt. | Only new bundles count. |
| only read | Liars can make honest peers look slow to fetch from, and can add more to the window than its blocks hold. | Left: the first costs only time, and the second is bounded for each height. |

### Second pass

Commit `0bdeeed`. Two findings of class A, the first in our own fix.

| Class | Finding | Fix |
|---|---|---|
| A | Nodes pruned their windows on the height of a certificate that only liars kept. An honest node that had been away could then never rejoin. | [A certificate counts once it is stored](halts.md#ordering-ahead-of-certificates). |
| A | Liars had one voter empty their lanes, and it then refused honest proposals as unfair. Fairness was waived after a lap of rounds, but the liars' empty blocks always came first. | The voter remembers what came down a lane. And for the whole family, heights that fail count towards the waiver too. |

### Third pass

One finding of class A, again in our own fix, and one of class D.

| Class | Finding | Fix |
|---|---|---|
| A | One liar had a node count the votes for a chain's first block and then leave that round. Replaying the votes then moved nothing, for good. | The node [saves the block and starts its engine again](halts.md#ordering-ahead-of-certificates). |
| D | Liars filled the disks through a recovery's own chain, which is never pruned: 982 MiB in 10 s. | That chain stops once it has picked. It then took 35 MiB. |

### Fourth pass

Commit `1c12c30`. One finding of class A, one of class D and one minor.

| Class | Finding | Fix |
|---|---|---|
| A | While ordering waited for certificates, each link that a liar opened and closed stayed in memory: 1.2 MB a second. | The engine waited inside `FinalizeBlock`, holding CometBFT's lock, on which the links' goroutines piled up. It now waits between two inputs, with the lock free. |
| D | Halving the wait for peers after each long reply kept a node from ever crossing a stretch that only slow peers held. | It halves once the whole stretch is crossed. |
| minor | A liar can pad its votes, and so hold about 200 MB of each node's memory. | A message that is longer than its own encoding is refused, in gossip and in reports. |
| A, found while fixing that | A block taken from a peer's report kept the whole report in memory, which a liar could pad to 16 MiB. The window holds 2,000 blocks. | The block is copied. |

The first fix for the class A (ea2f19d) kept the wait under the lock, and held new links back until it was over. That treated one symptom, and left a waiting node
unable to start a session. Two other ways to wait were rejected on paper: a signer that skips votes is never asked for them again, and voting against
every block would run up rounds and timeouts for as long as the wait lasted.

**A hang that was the test's.** Both fixes were taken back for a while, because the tests of recovery hung in two runs of four. We guessed at a deadlock, and 74 runs on starved
cores showed nothing. The nodes' folders from one hung run did: the committee was healthy, and `TestLong_NothingFromALostEpochCountsOnceTheLossIsAccepted` was waiting for a verdict on a liar that had not lied.
The liar had restarted in 30 ms, within its peers' 100 ms pause between two calls for news. They noticed no restart, and asked for news only 32 blocks on, which an idle committee takes 16 minutes to make.
So it needed a *quick* machine. With that pause stretched to a second, the test hung in three runs of three without the first fix. Its liar now answers every call at once, and it passes three of three.
The other hung test's name was not recorded.

### Fifth pass

Commit `c8d0624`. One finding of class A, two of class D and one minor.

| Class | Finding | Fix |
|---|---|---|
| A | A node caught up on a certificate that liars showed only to it, started its window there, and was killed before it had saved that. It then truly said that it lacked the earlier blocks. With two liars that made f+1, so a lagging node left its engine, over and over, for archives that had nothing to serve. | A node sends peers to the archives only for blocks that it can prove now. It also saves the certificate before its window skips ahead, as it does before pruning. |
| D | While only three or four honest nodes had the order to recover, liars had its chain order nothing but their rubbish, at 24 MiB a second. | The chain stops after about 128 MiB, until the node is restarted. Slowing it would not bound it, and pruning it would strand the nodes that come late. |
| D | Three nodes that lied one after another made a healthy node report a rollback, since their claims were never forgotten. | A claim counts only while the node cannot judge it. |
| minor | A peer that does not read can hold 24 replies, not one as the documents said: 340 MiB. | The documents are corrected. |
| only read | A liar that alternates good and bad offers in a recovery has one history saved every few minutes, without end. | The pause after a vote grows without limit, and a bad offer no longer resets it. |
| only read | After a power cut, a lagging node had just one height at which its peers would still vote. | Nodes remember 480 uncertified outcomes, not 256. |
| only read | While a node is down, lying proposers can add some 15 GB to the window, and not "a few". | The runbook is corrected. |
| only read | A node that sits out across a handover also sits out up to 66 blocks of the next chain. | Left: it counts as a fault until it votes in any case. |
| only read | The stewards could seat a node whose key has small order, and whose votes could then share one signature. | Left: it needs the stewards to seat a key that no node of ours makes. |

### Sixth pass

Commit `df61be3`. **No class A,** so the reviews of consensus end here. Four handovers with two liars, a dead node and restarts held. Not attacked: the store, power loss, and a recovery with liars.

| Class | Finding | Fix |
|---|---|---|
| D | Liars filled a paused engine's queue. When the engine was stopped, their sessions waited on it for ever, and kept it in memory: 90 MiB at each stop in a test of the engine, though next to nothing on real nodes. | Stopping empties the queue. The extra goroutine that hid such sessions from the mesh is gone. |
| only read | A node that had left the committee was refused reports and bundles only after the work was done. | It is refused first. |
| only read | With just two honest peers up, slow liars can make a starting node begin with its longest timeouts. | Left: they fall again at each height. |

### Seventh pass

Commit `58101b1`. No class A. Sixty seeds held, and so did two liars' flood by itself.

| Class | Finding | Fix |
|---|---|---|
| B | Two liars proposed valid blocks that took 4.4 s to check. A node that restarted never caught up, and confirmations stayed 50 s late. | All cores share such a block, and [the lead over certificates is bounded in time](halts.md#a-bound-in-time). |
| B | A steward's report named one busy account 2,000 times at an old height, and held the ledger's lock for 630 ms. | A query follows each row's versions once, which takes 4 ms. Left: one that names many busy accounts can still follow the whole past once. |
| B | One steward kept 300 reports open at each node. They counted as load, so 200 devices took 2.4 s to sync and not 0.25 s. | Stewards share a quarter of the cores, and do not count as load: 0.18 s. We gave them no allowance that refuses, since a liar could use it up by replaying their queries. |
| D | An unused order to recover could be replayed at no charge once its epoch had ended. | It is charged as a replay. |

### Eighth pass

Commit `ac954bc`. One finding of class A, and one of class D.

| Class | Finding | Fix |
|---|---|---|
| A | One steward asked a node for 900 pages of the inbox, and kept its peers busy. The node kept each answer while it waited for their signatures, and grew from 60 to 2,963 MiB. | Such answers share 32 MiB, whoever asks. The node peaks at 176 MiB (`GOGC=20`, single runs). |
| D | One steward listed an order that was decided long ago under new batch names. Each went at the next sweep, and the past held 391 MiB of copies after two days. | Such a batch's time counts from its listing. |

The options for class A:

| Option | |
|---|---|
| Stay in the stewards' queue while the peers sign | Not tried. Two nodes would each hold the place that the other's signature needs. |
| A second queue, from look-up to answer | Not tried. One steward could hold every place for 10 s at a time, and members' answers would need a bound of their own. |
| **An answer with no room is forgotten, and looked up again once it is signed** | Chosen. Nobody waits for the room, or is refused for want of it. While it is full, a read costs this node two look-ups. |

So an answer is always in a worker's hands, in that room, or counted by the door, which closes connections once they hold 768 MiB. A peer that signs keeps nothing after its look-up.

### Ninth pass

Commit `a875466`. One finding of class A and two of class B. Three more come only from reading the code.

| Class | Finding | Fix |
|---|---|---|
| A | Stewards' queries waited with no bound in number or time. With 6,100 of 130 KB, one steward took a node from 553 to 4,162 MiB. | A steward's key may have 32 under way at a node, and the rest are refused as `busy`. The node peaks at 787 MiB. |
| B | Such queries held every connection, and 24 of 100 devices synced in 20 s. | The same. All 100 sync in 8.8 s, against 0.5 s with no attack. |
| B | A stranger's headers were not counted, and took a node from 43 to 2,914 MiB. | The node keeps no headers while a request waits. |

These are single runs, with 300,000 accounts. The two attacks take 6,000 and 19,000 sockets, so the suite keeps only small tests of the bound.
Members and the clerk need no such bound, since their allowance refuses them.

Only read, of which the first two are left:

- A liar can replay a steward's query at the node that was asked, for two minutes. That now takes the steward's 32 places there, and no longer the devices' connections.
- Two liars who refuse to sign at once, and one node that is catching up, end a read that three honest peers would sign (class D).
- Each of a liar's 512 requests for a signature could be padded to 1 MiB with hand-ins. One that is longer than any query is now refused.

### Tenth pass

Commit `402feeb`. **No class A,** and two of class D, both left. It was a short pass over the ports and reads, and did not attack ordering, restarts or the store.

| Class | Finding |
|---|---|
| D | A stranger's query is decoded, and waits 2 s, before its key is looked at. With 6,000 connections an empty node took 2,287 MiB, against 1,993 without that wait. A full ledger was not tried. |
| D | Repeats of all orders that name no account share one allowance, so one steward can make the others' retries wait. New orders do not. |

## An outsider's record under faults

A model that read the documents and no code wrote 25 checks, each seen to catch a doctored record. Seven real nodes served about 150 devices through 14 faults:
kills of up to all seven, pauses, partitions, and old or empty disks, while a proxy dropped, replayed and forged messages.

- Four runs up to `204defd` had 89,877 spends, and the five promises held. They found that a failed `surrender --json` printed a result in place of its error, which is mended.
- A fifth run, at `7c00cf8`, had 15,211 spends. 24 checks held, and **one failed**: the ledger had two devices that the checker did not know. The record shows why.
  `device add` had timed out six times in 48 s of outages, the checker gave up, and the order was confirmed afterwards. Both folders hold the enrolled keys, and neither device had a grant or a spend.
  So we judge the check wrong, and not the system. Nobody else has checked that judgement, and the run was not repeated.

### Running a command again, first pass

Commit `9e9dee1`. Another outsider with no code made one finding of class A, and both runs (seeds 40417 and 40923) failed on it.

| Class | Finding | Fix |
|---|---|---|
| A | A steward's command that was run again after `unavailable` took effect twice: pay-outs, write-offs and months of dues. | [Each order is kept until it is answered](inbox.md#an-order-that-gets-no-answer). |

One of the outsider's checks was wrong. It took `gap` for a false refusal when a payee handed in a receipt over 500 entries past its grant, which the protocol allows.
Its replacement excuses only that case, and only if the record shows the gap to be real. Someone else checked and accepted it. The kept records were judged again, and both still failed, on the class A alone.

### Running a command again, second pass

Commit `827a7b3`. No class A, four findings of class B and two of class D. All 30 checks of the record held, over 13,124 spends with seed 50117 and 14,217 with seed 50229.
Both runs failed in a new stage, which uses the command line as a script would, on the four of class B. Probes by hand found the other two.

| Class | Finding | Fix |
|---|---|---|
| B | An unanswered proposal to suspend was approved and then overruled. Proposing it again said `done`, and suspended nobody. | Once it has been carried out, an order that only sets something is proposed afresh. So is a clerk who is no longer in office. |
| B | A proposal that was run again never said `repeated`, and exited 0 though it had been withdrawn. | It says so, or fails with `withdrawn`. |
| B | `device add`, killed just before it printed, then advised another folder. | It answers again if the ledger shows the device as asked for, and unused. So does `account accept`. |
| B | A command that was killed just after writing a recovery key could not be run again: 7 of 111 kills. | The order is saved before the key. |
| D | A pay-out whose answer could not be written was forgotten, and paid twice. | It is kept until the answer has been written. |
| D | So was one that was run again through a link to the key. | Links are followed. |

## The inbox

Commit `08a8262`. Two findings of class A, and one of class C.

| Class | Finding | Fix |
|---|---|---|
| A | One steward entered an order under 512 batches and repeated it. Syncs stalled for over 105 s, and the past held 1,465 MiB. | The inbox is [notes that are only added to](inbox.md). |
| A | A removed steward whose key was also the clerk's still opened accounts. | No key holds both offices, at once or in turn from steward to clerk. |
| C | A steward's second entry for an order hid the first's signatures. | Signatures belong to the order. |
| found while fixing | By using another's batch name, a steward could keep that one's room full, or have a withdrawal void a different order too. | A batch is each steward's own, and a withdrawal names its orders. |
| found while fixing | A steward could have a part of an import carried out, and the whole then waited for ever, or showed as withdrawn while a signature counted. | Each order is judged, and a part that is done is shown. |

### A second reviewer, of the inbox, dues and leavers

Commit `08a8262`. One finding of class A, and seven of class B. The tests caught 3 of 10 planted bugs. Three of those missed were in the inbox and the clerk, and now have tests:
keeping strangers' signatures, showing a part of a batch, and taking the zero key for the clerk's. Of the four in dues and pay-outs, three now have transcripts. The fourth changes nothing any more, since a lowered limit always takes hold before dues are collected.

| Class | Finding | Fix |
|---|---|---|
| A | One steward could make another's proposal show as withdrawn, or erase one by adding to its batch. | Signatures belong to the order, and a batch ends once it is whole. |
| B | A proposal of two joined files showed as refused, though its payment had been made. | Only the parts of an import, or of a list of limits, go together. |
| B | The clerk's second try at an import was not checked, and what it left half done could not be proposed. | What is left is checked, and an order that has been decided can be a part of a batch. |
| B | A pay-out that timed out was made twice when the steward tried again, as the message advised. | The command keeps its order until it is answered. |
| B | One steward could have a payment that was made called unpaid, and made good. | Each steward who approves looks it up, and the order says that it rests on their word. |
| B | A shop that was shown both sides of a fork could not be made good. | The look-up compares the amount too. Two sides with one payee and one amount still take a plain pay-out. [Since undone](#payments-eighth-pass). |
| B | A leaver never repaid an advance that was due, and it could be written off while the leaver was in credit. | The round repays, and [only a real loss is written off](dues.md#what-a-leaver-owes). |
| B | The reserve lent an advance that dues took whole. | It lends only if some would reach a device. Dues still take their part. |

## Operators and stewards, first pass

Commit `cdfa488`. No class A, and seven findings of class B. The pass left out containers, recovery, a month's turn and advances.

| Class | Finding | Fix |
|---|---|---|
| B | A command that was run again after `unavailable`, as it advised, paid or charged twice. | Every order is kept beside the key until its answer is printed. [Later passes](#running-a-command-again-first-pass) found more. |
| B | A withdrawn import could be neither mended nor proposed again. | It can be proposed afresh. |
| B | On the command line, an approver could not read an import's rows, or whose account an order named. | Both are shown. |
| B | A finished import, run again, said that it lacked a signature. | It fetches its keys. |
| B | Two stewards proposed one list, and each member got two accounts with no warning. | An import warns of members who are in a waiting proposal, or have accounts. |
| B | A closed account was listed as suspended, and could be given a limit. | It is listed as closed, and the ledger answers `closed`. |
| B | `status` printed half of the ledger's id, which `join --ledger` rejected. | It prints the whole id. |

### Second pass, as a member and then an operator

Commit `ac954bc`. No class A; two findings of class B and one of class D.

| Class | Finding | Fix |
|---|---|---|
| B | Two stewards each proposed the dues with one month now, and approved the other's. Members were charged two months, with no warning. | A second charge may be meant, so the ledger allows it. The order says that it is one more month, and the console warns of an equal order that is waiting or was carried out recently. The command line gives only the first warning, and nothing undoes a charge. |
| B | An abandoned draft was listed as "Needs your signature". The next steward at that computer signed it, and a payment was made twice. | It is listed as a draft, and a payment has the same warning of an equal order. |
| D | An order that the ledger had just refused went on asking its last signer for a signature. | It is shown as refused. |
| B, from a pass on payments | The console knew a form by how it was typed, so "30" and then "30.00" after no answer made two orders. | It goes by the amount. |

## The restart, mirrors and vacant numbers

Commit `b05f1f4b`, reviewed by a model, which followed the runbook with the real programs on one machine and a few accounts. It found no fork. The classes are model-labelled.

| Class | Finding | Fix |
|---|---|---|
| D | From about ten seconds after the freeze, every draft that accepted a loss said that no node reached a running mirror, and advised giving up its blocks. The tests had drafted faster than people can. | A mirror's height is asked [on a topic of its own](restart.md#checked). |
| D | Backups from before a mirror was let in do not name it. A recovery from them gave up all that the running mirror held, without mentioning it. | The draft warns its drafter if no node names a mirror, and the runbook has the step. Nothing can refuse it, since only `config.json` knows of a mirror. |
| D | A till went on calling a sale unpaid after its payer's device had regained its number and the sale was confirmed. | A later line of the statement voids the refusal. |
| D | On the command line, a lost staff till came back able to pay. | It comes back as what it was. |
| D | A refused `freeze --undo` said that the freeze was lifted, and deleted its file. `balance` called a vacant number closed. | Both are corrected. |
| D | A dropped device was told to retire, and not to add itself again. | Its error is corrected. **The line `Stopped:` above it still gives the old advice.** |
| D | `verify` counts vacant numbers that were paid as accounts. | **Open.** |

The first four were run again after their fixes, and passed. These held from the start:

- Eight recoveries while two devices paid, with rival and old orders, and with one, three or seven nodes killed during the submission. Every saved spend was confirmed once.
- The loss of all seven disks with one mirror, also across two changes of the bylaws, and across a change of three nodes.
- Two losses in a row, with payments to vacant numbers, reopening and a return of money. `export`, `verify` and hledger agreed. That archive, restored from a checkpoint after every block, gave the audit's outcome.
- Release 1.0.0's archive with an accepted loss, its pending orders, and its devices, nodes and `audit` after a restart under version 1 of the rules.

The pass left out liars, browsers, systemd, damaged backups and large ledgers.

### The tests that changed

Two tests of recalls and one of drafts had come to run only under version 1, and now run under both. Version 1's wider honour has its four tests back. These demands differ by design:

- The simulation lets honest nodes vote on rival handovers of a recovery, and fails only if two could be certified. Its stewards, and those of the outside check, may sign again. Its disasters have more steps, so a seed no longer gives the run that it did.
- Blocks from fast clocks are kept by waiting for their time, and no longer on the stewards' word.
- The frozen checkpoint and index are in older formats, so their test replays the archive and builds the index again.
- Under version 1, consensus can still carry out an old order to recover. The tests of a disaster just after that are gone; those of a liar's copy of such an order, and of a change of committee, remain.

Of the promises, this work rewords only N8 and D14. The browsers' storm test has the same faults, limits and seed.
