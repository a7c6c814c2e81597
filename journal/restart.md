# The restart

## The problem

Half of the open bugs were in [the first recovery](recovery.md), and each patch bred another. It ran a second consensus among damaged nodes to pick a history, and an order named nothing fresh.
So an empty node could not tell a late order from a used one. It had to prove that it had been "in time", which either halted ([913](bugs/913-a-crash-and-a-repeated-step.md), [916](bugs/916-the-winning-order-comes-too-late.md),
[947](bugs/947-repeating-restored-on-a-stopped-node.md), [986](bugs/986-a-held-back-nomination.md), [988](bugs/988-an-empty-node-that-is-late.md)) or forked ([943](bugs/943-a-used-order-accepts-a-second-loss.md)).

Two ideas remove the family. People pick the history, by signing one exact block. And the order names a **ticket** from each node, which lives only in its memory: an epoch whose handover depends on that ticket is newer than anything that the node can have forgotten.
A ticket on disk had been tried for 943, and failed, since a snapshot brings it back. [The architecture](../docs/architecture.md#recovering) has the rules.

## What we changed in our first plan

The first plan had a model of its own, with no devices. We tried to break it before building it, and changed five things. The alternatives here were argued, and not built, unless a row says otherwise.

| The plan | What was wrong | Built instead |
|---|---|---|
| An endorsement is a vote on the handover. Rival orders may both complete, and the higher wins. | Liars can show a device the lower one. Every roster then needs a way back, receipts need ranks, and a wallet of release 1.0.0 is stranded. We had built such a way back once, and deleted it (`8576dba`). A change of committee that surfaced after one endorsement also left neither side with five. | Two rounds: endorse, then sign. A node that has signed endorses only orders that finish a carried handover. The stewards are the proposer, so there are no timeouts or leaders. The same kind of order finishes a change that was under way. |
| Frozen nodes run the engine without voting, and take only blocks that it proves decided. | The engine joins only once four peers remember their votes, so not with three empty and two down. And losing `data/engine`, which harms no archive, would have needed an accepted loss. | Nodes check each other's tails, as the first recovery did, and report every state that they can reach. The tool takes the lowest that all share. A confirmation that one archive in five holds, with no proof, is still kept. |
| The restart is a new order, under version 2 of the rules. | A committee that runs this build under version 1 would need the old recovery kept, or could not recover. | It is still `recover`. The plan goes in bytes that version 1 ignores, so the block is valid under both, and old nodes and wallets follow its handover. |
| The freeze is only in memory. | It needs an authenticated call to a running node, and after any crash every operator must act again. | The freeze is a file, which names an epoch. Only the ticket must be fresh. After a crash, only the stewards sign again. |
| A lost handover no longer ends the ledger. | It needs that way back in every device. And [our model of numbers](../model/numbers.pml) then gives a number twice, and has a device believe a lost fact. | It stays [a clear stop](../docs/operations.md#if-a-handover-is-lost). |

The plan also stamped each fact on a device with its height, and believed it if that was below the handover's. But nodes that were rolled back make new blocks before anybody notices, so a lower height proves nothing; that model finds it too. An accepted loss now puts every earlier stamp in doubt.

## Smaller rules, and why

- **Endorsing does not use a ticket up.** Rival drafts name the same tickets, which is what lets empty nodes vote whichever wins. A node notes on disk each order that named it, so a crash costs nothing. It deletes that note before its first vote, and `restored` deletes it too.
- **The freeze outlasts a change of committee,** and ends only with a recovery. Otherwise a liar's forged change would thaw nodes that ran from snapshots, and they would go on with no loss accepted ([948](bugs/948-a-liar-offers-a-change.md)).
  If the change replaces so many nodes that the freeze could not hold it, an order that accepts a loss finishes it only if f+1 archives have it, or [its new nodes are frozen too](a-lone-handover.md).
- **An accepted loss needs every node that it names.** Otherwise a drafter, two liars and three empty nodes could give up more than the order says.
- **Signatures are part of the rank.** The block holds the order's bytes, so two copies with different signatures are rivals. Nodes sort the signatures, refuse any that is no steward's, and prefer the copy with more.
- **A rank is a counter,** one above the highest signed order that a node shows. Nodes refuse one above the number of seconds since 1970, so no drafter can use up the last rank, and no ordinary error of a clock matters.
- **A node that has signed fetches no more blocks.** A liar could otherwise release lost blocks just after the handover was complete, and leave no archive that can take it.
- **Leftover blocks are cut back to just below the handover,** and only then to the last certificate, since the blocks between may be among the last copies.

## Checked

`make model` checks [the model](../model/recovery.pml) in about 20 s. It holds with seven nodes for two orders and a change (3.9 million states), and for one order and a lost disk. With four nodes it holds for three orders, for two orders and a lost disk, and for three lost disks.
In every state, one more order ends the epoch with the liars silent. It fails without any one of eleven rules, among them the plan's single round.

Seeds 1 to 60 of the simulation passed, with 22 recoveries and 9 rival orders among them. That was before vacant numbers. Its three planted bugs of the recovery apply, but no run has yet shown that a seed finds them.

We followed the runbook on seven real nodes under version 1 of the rules, with three emptied and two still on release 1.0.0, which the order left out. The draft took 1.1 s and the submission 0.6 s.
The old nodes, an old device and the old `audit` all followed the handover.

A review by another model found one fault that stopped the runbook. A frozen node's wait for a mirror's news held up its question about the mirror's height, since calls on one topic take turns.
Ten seconds after the freeze, every draft said that no node reached the mirror. Our tests had all drafted sooner than any person could. That question now has a topic of its own.

## Limits

- Liars can waste a round of signatures, by not endorsing or by showing a tail to only some nodes. The answer to `order submit` names those that did not endorse.
- A handover that was under way costs a second round.
- A liar's made-up tail can be chosen. It holds only commands that their senders signed, as a lying proposer's block would.
- An undeclared snapshot, or one that includes memory, looks like a reboot ([140](bugs/140-an-old-disk-with-no-witness-in-reach.md)). `restored` that is repeated makes the node sit out again, as it must.
- If the nodes that carried an order all lose their disks before its handover is complete, those that signed it must be left out or emptied.
