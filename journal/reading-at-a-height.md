# Reading the ledger at a height

## The problem

A client believes a balance that f+1 nodes give. Under load no two nodes are at the same height, and a busy vendor's
balance changes in every block, so answers about "now" would never match. The ledger holds only the present.

## Options

These were weighed on paper; only the last was built.

- **Order reads like commands.** Simple, with a 2f+1 proof. But every look at a balance would make a block, and nobody
  could see a balance while a quorum is away, which is when they most want to.
- **A Merkle tree over all accounts,** so that one node can prove an answer. About 18 hashes for each account that a block
  touches, where the whole spend otherwise costs two.
- **A snapshot for each block.** Credits land all over the table, so each block would copy nearly all of it.
- **Remember how to undo recent blocks.** Chosen: 16 bytes for each credit, and the old row of each account and
  device that changed. A read walks back from the present to the height that it names.

The memory is capped at 64 MiB: about two seconds of a burst at ten times its real rate, and hours of a quiet day. A read
that is too late gets `stale_height`, and the client asks again.

**Undoing blocks was replaced** (last at 84d5379). It cost 12 µs for a prompt read and 11 ms for one that was 4,000 syncs behind, so in a crowd each late read made the next later.
Summing each block's credits by account would still cost something for every block. Now a row is saved the first time that a block changes it, with a link to its own version before, in a ring.
A read follows only the rows that it wants: 5.9 µs for 500 receipts when current, and 7.6 µs when 4,000 syncs behind (`go test ./internal/ledger -run - -bench Update`). The rings hold about 120 MB when full.

Who may read is judged by the present keys, not those at the named height, so that a stolen phone stops reading as soon as
it is reported lost.

Checkpoints need a still copy for much longer, but rarely. For them the tables are paged and copied on write: taking one
copies a few thousand pointers, and the ledger goes on while it is written out.

## One way to read

An update went to one node, which had f peers sign too; any other query went to f+1 nodes, which each signed a refusal too. Now all go the first way. That costs one connection instead of three, and deletes
the second format. A refusal is believed from 2f+1 nodes, as for a command. A client with no recent certificate still asks 2f+1 nodes for one first, or a liar could answer as of any old height.

An update is answered at the newest height, so its query let any node that had seen it, even a retired one, watch the account for ever.

| To end that | |
|---|---|
| A date from the device's clock | It may be years out. |
| A highest height | Blocks come forty times a second, or twice a minute. |
| **The ledger's time as the client last saw it, plus the time since; and the key of the node that is asked** | Chosen. It lasts two minutes, and a liar cannot replay it at other nodes to use up the account's allowance. |
