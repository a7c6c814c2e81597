# The stewards' inbox, and the clerk

**The problem.** A 2-of-3 invitation took 13 taps and two mailed files. Each browser kept its own copy of an order, so one that another steward had carried out still showed as waiting.

**The choice.** The ledger keeps a notice board. One steward's `propose` order carries another order, and adds its signatures to those kept. The board carries nothing out:
whoever completes the signatures submits the order as before, and the ledger notes the result on the board, however the order came. The options below were weighed on paper; only this one was built.

| Option | Why not |
|---|---|
| A mailbox on the nodes, outside consensus | It needs gossip, storage and catching up of its own, and a lying node could show a finished order as waiting. |
| The ledger carries an order out at its last signature | A change of committee needs clearances before its block, postings point at their own command, and an import must run in sequence. Each would need a second path. |
| Keep any order that has too few signatures | Anyone can strip a signature, and a mistaken submission would be published. |

The price is one more state. If the last approver is cut off, or a change of committee is not cleared, the proposal is *ready*, and any steward tries again with one action.

**Withdrawing** voids one steward's signature, in files too. Taking the order off the board would not be safe, since the others have read the signature. Cancelling the order would let one steward veto their own removal.
A removed steward's signatures need no rule: they are counted against the present bylaws.

**Imports** are several orders under one batch, which is the hash of them all. Clients hide a batch until it is whole. A batch is each steward's own, or one with a node's help could get another's order in first,
under a false batch, and hide it. Signatures, withdrawals and the result belong to the order. Binding the batch into each order's nonce would stop a steward from proposing a part of another's import;
instead the reader judges every order, and says when a part is done. Only an import or a list of limits may have parts, since the ledger carries out each alone.
An approver keeps a copy of the batch, which doubles what is read, but a proposer can then not have the record swept early.

**Invitations** stay with the proposer. The board has only their public keys, and the first account's number, from which the proposer's browser or folder makes the links.

**Notes, not entries.** The board was first a list of entries, each with its own copy of the order's signatures, and was copied on each change for the sake of past heights. [A review](reviews.md#the-inbox) had one steward
enter an order 512 times: a block then took 75 s, and the past held 1,465 MiB. One entry for each order would have left a copy of the list in every block, and a search of it in every order.
So the board is now notes that are only added to, with an index, and the reader adds them up. Only the hourly sweep copies it. The past keeps swept notes alive, which is why room comes free only a day after a proposal ends.
Room used to be made at need, which cost a pass over the board; the sweep now does it for a steward who is over half, and the room is doubled to match.

**The clerk** has a count as well as a highest limit, so a stolen key can give out at most their product in credit, and whatever the reserve then advances to those accounts. A daily quota would need a clock, and would not bound a theft that goes unnoticed.
An order beyond the terms is refused but not remembered, like one with too few signatures. Otherwise the clerk could use up the stewards' order by signing it alone.
No key is both the clerk's and a steward's, or ever was. Dismissing the clerk only at a removal would have left a steward's withdrawn signature counting as the clerk's.

## An order that gets no answer

What follows was replaced by one rule in the ledger: see [bug 302](bugs/302-a-correction-sends-the-mistake.md).

Each run of a command made a new order, so one that was run again after a timeout paid twice. The first fix listed the orders that move money, and missed proposals, handovers and the console's new accounts.
Now every steward's order is saved beside the key before it is sent, under a hash of what was asked for, and is deleted once its answer has been printed. That replaced the separate file that `account open` kept.
These options were weighed on paper.

| Option | Why not |
|---|---|
| Make the nonce a hash of the action and the day | A second payment on purpose would be swallowed, and a second try after midnight would not. |
| Refuse all orders while one is unanswered | It stops an urgent pause, and scripts that run side by side. |
| Send every unanswered order before the next | It would force through a payment that the steward had interrupted on seeing a mistake. So only an order that the next one overrules is sent. |
| Always repeat the kept order | A limit that another steward had changed since would be reported as set. So an order that only sets something is settled, and then given afresh. |
| Have the ledger refuse an order that is older than the account's last | Orders have no date but their expiry, and a thief's pause could void a draft that was being signed. So two stewards who bypass the inbox are not kept in sequence. |
| On approving, withdraw from each waiting proposal that is overruled | It would cover the console too, but one changed limit would void a signature on a whole list, for good. So the command line keeps an approval like an order. One that a node holds back can still undo what other stewards, or the console, do next. |

A command cannot tell a second try from next week's equal payment, if the steward never finished the first. While each try is within an hour of the last, it takes it for one. After a longer gap it finishes the first, and fails with `done_before`, so that neither reading pays wrongly in silence.

A command that makes a recovery key saves its order unsigned, then the key, and then the signatures. With the key first, a kill left a key that no second try would take.
With a signed order first, the next command could have sent it, and given the account a key that was never written. A kill before the key leaves an unsigned order, which can do nothing.
