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

Who may read is judged by the present keys, not those at the named height, so that a stolen phone stops reading as soon as
it is reported lost.

Checkpoints need a still copy for much longer, but rarely. For them the tables are paged and copied on write: taking one
copies a few thousand pointers, and the ledger goes on while it is written out.
