# The limits, read again

Some bugs were set aside with an argument that no fix is possible. A model that had not seen those arguments read them again, to find what each leaves out.
This page is by reading, and describes the code at 5dc24219. Each bug's own page says what has been built since. "New rules" means a change to what a block does.

| Bug | Does the argument cover the bug? | Smallest fix for the rest | New rules? |
|---|---|---|---|
| 140 | Nearly | Ask again a peer whose first call failed | No |
| 141 | For one clock, yes | Notice a clock that steps back while its node runs | No |
| 251 | Only for strangers | Keep places for addresses that have synced | No |
| 355 | While there is no signal | Sync before paying | No |
| 412 | Between boots, yes | Read the uptime on more systems | No |
| 419 | While there is no signal | Sync before paying a request | No |
| 423 | The false "good", but not the loss | Pay the second till from the payer's account | Yes |
| 972 | Only from about 25 s | Let the fixed waits follow the round trip | No |
| 1300 | The lost write, but not the bar | The same rule as for 423 | Yes |
| A migrated successor | Only if the lost device is never upgraded | Take out the exemption | No |

## [140](bugs/140-an-old-disk-with-no-witness-in-reach.md): an old disk votes twice

**Proved.** A node cannot tell an old disk from a restart if no honest witness of its votes can be reached. That takes three faulty nodes.

**Not covered.** A witness that is in reach. `askAll` in `internal/consensus/join.go` counts a peer as tried once a single call to it has failed, and stops when all have been tried. So one reset connection hides a witness, though the node had patience left.

**Fix.** Keep asking until that patience ends. Each start with a peer down would take two seconds more. No finite wait covers every witness.

## [141](bugs/141-four-clocks-against-one.md): one slow clock among five

**Proved.** After a start, or a slow drift, four right clocks and a slow one read the same as four fast ones and a right one. The halt follows from the promise that four fast clocks move no block.

**Not covered.** The page also names two slow clocks. If they were set back while their nodes ran, each node's steady clock shows the step, and shows that it agreed with a quorum before. `clock.read` notices only steps ahead, and `clock.after` passes over only one clock.

**Fix.** A node whose clock steps back from a time that a quorum shared goes on telling its steady reckoning. The case takes four faults, so we advise against adding this.

## [251](bugs/251-thousands-of-networks-keep-a-sync-out.md): an outsider holds every connection

**Proved.** Among callers of whom the node knows nothing, or who share an address with the attacker, no rule can pick out the honest one before its request is whole.

**Not covered.** A shop or a home that syncs from the same address every day. The node has seen a device's signature from there, and an outsider elsewhere cannot complete a connection from it. The trials' spare places failed because any stranger could take them.

**Fix.** Keep a few more places for those addresses alone. An earned answer is too weak a sign, since anybody who has a receipt can earn one. It must be a confirmed sync, and each device must vouch for only one address.

## [355](bugs/355-a-cap-does-not-hold-an-earlier-grant.md): a cap and an earlier grant

**Proved.** A phone that hears nothing must pay, and the ledger must confirm that. A tampered phone can always act as if it had heard nothing.

**Not covered.** An honest phone that has signal, and has not synced since the cap was set.

**Fix.** Try a short sync before each payment. That slows every payment on a poor link, and stops no thief, so we advise against it.

## [412](bugs/412-wrong-clocks.md): wrong clocks

**Proved.** No rule can measure the time for which a machine was off, or a page was closed or asleep.

**Not covered.** Systems other than Linux and macOS, for which `device/uptime_other.go` reads no uptime, and a page's first ten minutes.

**Fix.** Read the uptime and a name for the boot on those systems. The ten minutes matter only to a grant that is about to expire.

## [419](bugs/419-two-devices-pay-one-bill.md): two devices pay one bill

**Proved.** A second device that can learn nothing must pay, and the ledger must not bounce it.

**Not covered.** The first device has synced, and the second has signal but has not used it. Nor does it show that the money must stay with the shop until a person notices.

**Fix.** On an account with several paying devices, try a sync before paying a request. A till could also refund an excess by itself, but that spends a shop's money unasked.

## [423](bugs/423-a-copy-cheats-offline-payees.md): a copy cheats a payee

**Proved.** Both tills must call the receipt good, and no deposit covers every till.

**Not covered.** That the second till goes unpaid even when the cheat's account has the money. The device signed both entries. Today only a stewards' order can make the account pay.

**Fix.** The ledger pays a rival entry from the account's free credit. It must count against the device's cap, or a thief could pass that by forking. A cheat who empties the account first still wins.

## [972](bugs/972-a-network-slower-than-the-limits.md): a slow network

**Proved.** Some limit must remain. A block's time comes from the votes before it, and is two one-way trips old when it is voted on. It may be 50 to 60 s old, so nothing can work beyond 25 to 30 s each way.

**Not covered.** Everything from 5 s to there. The page blames the longest first wait for a proposal, but `internal/tempo` now adds up to 11 s to that, from a measure that liars cannot raise. What is left are fixed waits: 10 s for a dial, 10 s for a missed bundle, 40 s for news of the archives and 45 s for a starting node's reports.
The argument about a change of committee is that liars must not put off a refusal. That does not apply to the new node itself, which can make the change fail anyway.

**Fix.** Let those waits follow the measured round trip. Give the probe of a new node as long as its own handshake shows to be needed.

## [1300](bugs/1300-a-power-cut-on-an-iphone.md): a power cut on an iPhone

**Proved.** A page cannot force a write out of the drive's cache, if the sources are right. The page does not say so, but a device that forgot a payment also looks exactly like a cheat who put back a copy.

**Not covered.** That either must be barred. If both payees are paid from the payer's own credit, nobody has been cheated.

**Fix.** The rule for 423, with no bar while the account covers both entries. No fix on the device alone will do: it cannot tell a power cut from a killed app, and a sync does not show it a receipt that a till still holds.

## A migrated successor ([435](bugs/435-lost-till-still-in-use.md))

**Proved.** A lost device that still runs 1.0.0 has no lease, so no wait by its successor is long enough.

**Not covered.** A lost device that is upgraded without a sync, as when a new program is installed on its machine. It then keeps to its lease, so the wait would be a guarantee. Even against 1.0.0, a wait covers the first 14 days.

**Fix.** Take the exemption out of `hasTurn` in `device/turn.go`.

## The other limits

These were judged from their descriptions, and not against the code.

| Limit | What is not shown to be impossible | New rules? |
|---|---|---|
| An accepted loss strands a device | Its later payments could be confirmed from a new start of its log. It is beyond the fault model. | Yes |
| A payment whose only copies are destroyed | Nothing. | |
| A long receipt may never settle | A refused receipt could keep its stretches. A payer who withholds them is never called good. | No |
| A lost phone's credit is stranded, or paid twice | Nothing: the ledger cannot know what the phone spent. | |
| Wallets of 1.0.0 mislead under version 2 | A node could refuse a read that the old wallet would show as 0.00. | No |
| Old rules keep fixed bugs | `status` and the console can name them until the stewards act. What a till for staff may read is no part of a block, so it could be screened under any rules. | No |
| `ready` lags a fault | Some lag must remain. More trials would shorten it. | No |
| Dates stay wrong after five fast clocks | Nothing within the fault model. | |
| A stolen phone is worth the free credit | A cap by default, and a passphrase for folders. | No |
| The first to accept an invitation has the account | The member could confirm the key with a second steward. | Yes, to enforce it |
| A retired committee's keys | A node could erase its key once the handover is safe, but backups keep it. | No |
| A post-dated order file | `order sign` could refuse by its own clock, where it now warns. | No |
| A forged pending receipt | Nothing: it is never called good. | |
| Privacy | A new sealing key at each change would keep later receipts from a node that has left. | Not known |
| Secrets in the clear | Passphrases, and TLS for `serve`. These are choices. | No |
| Floods are bounded, and not free | Nothing but the size of the bounds. | |
| A lost handover ends the ledger | A way back was once built. It is beyond the fault model. | Not known |
| A recovery can need more rounds | A draft could outlast a restart. It is beyond the fault model. | No |
| Other ways to crash CometBFT | No case is known, so there is nothing to fix. | |
| Memory near 4 GB | The budgets could be lower. | No |
| A rebuilt node is a fault for hours | An index that begins at the snapshot. | No |
| A liar hides a waiting device's news | The device could ask a second node sooner, at a cost in a rush. | No |
| A steward's walk fails under a crowd | The node could keep the walk's height until it ends. | No |
| A wallet needs signal after a power cut | After an update, the old files could be kept until the new ones have lasted. A first install has no such fix. | No |
| With no quorum, restarted nodes answer nothing | Nothing: they cannot tell that their disks are current. | |
| One affordable payment in twelve is refused | Some must be, since credit is in one place at a time. The rate is not shown to be the least. | No |
| The full deployment has never been run | That is a gap in testing, and has no argument. | |
