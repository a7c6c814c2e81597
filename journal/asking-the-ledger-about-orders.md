# Asking the ledger about orders

**The problem.** The stewards' programs had three partial copies of the ledger's rules: which proposals are superseded, when a month's name is taken, and when a claim is a repeat. Each was wrong in plain use (bugs [4193](bugs/4193-a-void-proposal-showed-as-waiting.md), [4194](bugs/4194-new-dues-were-called-done.md) and [4195](bugs/4195-the-programs-passed-any-claim.md)). A long list was signed before anybody knew that a part of it was void ([4191](bugs/4191-a-refused-list-took-effect.md)).

## The query

An answer counts only if f+1 nodes give it as of one height, and the marks that decide an order have no past. None of these options was measured. They were chosen by reading.

| Option | Why not, or why |
|---|---|
| Mend the copies | An order from outside the inbox leaves nothing that a client can read. |
| The ledger notes each proposal as void when it becomes so | That is a new rule, so it would not serve version 4, and each order would cost as much as the inbox is long. |
| Carry the order out on a clone | It would foresee every refusal, those for funds too. But a clone rebuilds every index, counts as a write, and is of the present height only, on which busy nodes never agree. |
| Keep a past for the marks | It never makes a reader ask again. But every node would keep a ring of them for a query that is rarely asked, and one list of limits writes 10,000. |
| **Run the ledger's own checks at the query's height, and refuse as stale if they read a later mark** | Chosen. Marks change seldom, and the client already asks again at a newer height. |

So a verdict covers names and superseding, which are final. It does not cover amounts, which change from block to block. The warning that a pay-out exceeds the funds is still worked out by the program, from the ledger's figures, and decides nothing.

A verdict does not call an order void for contesting a recovery key. That order must be submitted, since its refusal is what stops a thief from changing the key again.

The console no longer links the ledger.

## Orders in parts

| Option | Why not, or why |
|---|---|
| The ledger voids a whole batch when one part is refused | It cannot tell whether a batch is true. One steward could veto any order by listing it with a dead one. |
| Each part names its siblings, under the signatures | It is the only way to make a list all or nothing. It needs a new form of order and staged parts in the ledger's state, and would do nothing for version 4. |
| Always submit every part | Nothing signed is left undecided. But an import of balances whose first part is refused would open thousands of accounts that must then be undone. It is used only for files of limits and of undoing, where no inbox can take a signature back. |
| **Ask first, withdraw from what is left, and call it refused only when no good part has any signature** | Chosen. We first asked only that none had enough, which left the proposer's ([bug 4422](bugs/4422-a-refused-list-kept-a-signature.md)). It uses only orders that the ledger has always had. If a command is killed before it withdraws, the proposal shows as `stopped`, which is true. |

## The clerk's old numbers

The clerk may not read accounts. Giving it every old number would leak those that are tax numbers or addresses. Comparing spellings on the nodes would put tables of Unicode into an answer that builds must sign alike. So the clerk names the digits from 1 to 9 of each number, which no spelling changes, and the nodes return the numbers that have them. The program then compares spellings as it does for a steward.
