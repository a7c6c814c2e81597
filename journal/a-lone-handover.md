# A handover that few archives hold

## The problem

A committee crashes while it replaces three nodes, and those three lose their disks. Two archives end in the handover, with no certificate of it or of the last blocks before it. Two more are intact, but were down.
The nodes would not finish that handover under an order that accepts a loss, since two liars could have made it up, and its committee could go on with no loss accepted ([948](bugs/948-a-liar-offers-a-change.md)).
The only other order left the two out, and went on from block 14 where 16 were confirmed ([4330](bugs/4330-four-intact-archives-lose-a-payment.md)).

## The options

Only the chosen two were built.

| Option | Outcome |
|---|---|
| Finish the handover all the same | It hides a loss, which is bug 948 again. |
| Mark that handover as accepting a loss | Its outcome may have five signatures already, so the marked one would be a rival. |
| Let its holders endorse the block before it | They have signed the handover, and it may be complete. A liar that hoards the certificate could then show a fork, with no node left out. |
| Offer the block before it, to the nodes that lack it | **Chosen, for stewards who leave the holders out.** It allows nothing new, since a holder could have shown that block as its tip. The model has always allowed any base that keeps a node's own blocks. |
| Count the new nodes that are frozen, as well as the old ones that stay | **Chosen, as the first remedy.** The rule was always that the next committee must be unable to work without an honest frozen node, but only old nodes could be counted. Now the handover is finished, a second recovery [must accept the loss](bugs/4254-a-finished-handover-hid-the-loss.md), and nothing is given up. |

We first meant to build only the block before. But that still gives up the handover's own block, which may have been confirmed, and may hold payments. Only finishing it keeps the promise about three intact archives.
The block before is still needed when the new nodes are gone.

## Which base the draft takes

The lowest common base has nothing from a node that is left out, so the block before the handover would never have been chosen.
We thought of taking the highest instead, under an accepted loss. But then leaving a liar out would no longer keep its blocks out, and it could date one today, to hide from the stewards how old the disks are.
So nodes say which bases come just before a handover, and the draft rises only to one that more than f of them name, and waits for the rest ([4255](bugs/4255-a-draft-did-not-wait-for-the-blocks-before-a-handover.md)). From version 2 of the rules, a liar can show such a base only while it has a change that the stewards signed and the nodes cleared.

## Limits

- Stewards who leave the holders out still give up a handover that may be complete, as they did before.
- A node that is left out because its blocks are dated ahead of the clocks loses its whole tail. Nothing shows that a part of a tail is of this history, until all of it has been replayed.
- The model does not have the rule about hiding a loss. Only tests on real nodes check it.
