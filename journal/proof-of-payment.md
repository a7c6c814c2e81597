# The proof of one payment

## The problem
Once a payment was confirmed, its payer had nothing to show for it. `receipt` refused, and a statement was unsigned once it was printed. A proof had to work for either party, at any age, with the charter alone, and had to tell nothing else of the account.

## The options

| Option | Size | Why not, or why |
|---|---|---|
| The sync's confirmation, with the log that it covers | up to 1,500 entries | It has 2f+1 signatures, but a result names the head of a hash chain. Showing one entry means showing those after it. The payee never has it. |
| A signed page of the statement, one line long | about as below | A member cannot ask for a page that starts at a given payment, and the answer has a cursor to the next line. |
| A new query with a short signed message, like a name card | about 350 bytes, by estimate | Nodes of the three releases would not answer it, so it would wait for a version of the rules. |
| **The signed answer to a `spends` query** | 759 characters with seven nodes, and 1,200 more for each handover of four | Every release answers it, nodes need no change, and it is already screened for who may know what. |

Making a proof took 0.04 s on a new ledger, and 0.03 s for one of the oldest of 1.46 million sales. Checking one took 0.02 to 0.04 s. Those are whole commands, on one busy machine with no delay between the nodes.

## What we nearly got wrong
- **An answer's signature names no epoch.** A recovery keeps the nodes' keys. So the holder of a proof from before an accepted loss could have added the loss's handover, and the proof would have verified as a new one. Comparing the proof's time or height with the handover's does not help, since a lost block is later than the block from which the ledger goes on. The query's unused cursor now carries the epoch's id. Nodes sign it without reading it, and nobody can know it before the epoch begins.
- **The answer can say that the payer's device is barred,** if the asker is of the same account. Asking again with the entry's hash withholds that, except from the barred device itself, which is told to use another key.
- We assumed that a bookkeeper could make proofs. That key may read only the account and its statement, and widening that is a rule of the ledger, so we left it.

## Retired keys
Three keys of a retired committee can sign anything. A name card therefore expires a year after its committee, but a proof must last. So a checker that knows of the handover refuses a line that is dated after it, and otherwise says that the signers have left. A new proof costs one query. A checker with only the charter cannot know either fact, and the same is true of an accepted loss.

`verify` exits 1 for a proof from before a loss. A warning with status 0 would have let a script take a lost payment for a standing one.
