# What a block keeps

## The problem

A lying proposer can fill blocks with replays, and an honest client that hedges sends duplicates. These must get answers,
because a device whose first reply was lost needs its grant from the second. But an archive that kept them would grow at
whatever rate a liar liked, for ever.

## Options

| | Cost of a replay on disk | |
|---|---|---|
| Archive blocks as the engine ordered them | its full size, up to 256 KiB | unbounded |
| Drop replays before ordering | none | only honest proposers would |
| Drop the command, keep its result's hash | 32 bytes | still grows, and an audit cannot check them |
| **Two trees: results that changed the ledger, and the rest** | at most 32 bytes a block | chosen |

The archive keeps the commands of the first tree and only the root of the second. Replaying it gives the same outcome, so
`audit` and a node that is catching up check everything that moved money. The price is a rule that is easy to break: a
command that reports no change must leave no trace, not even a lazily lowered limit. Every block in the ledger's tests is
therefore replayed on a second ledger from its archived form, and their checkpoints are compared byte for byte.

## Two choices that go with it

- **A sync's result states where the device stands, not what changed.** So a duplicate needs no stored first answer.
  Orders do (the number of the account that was opened), and the ledger remembers each until it expires. It remembers
  refused ones too: a node could otherwise keep a refused "add this device" and submit it when a place came free.
- **Commands carry their public key.** It costs 32 bytes a sync (0.06 a spend in a burst). In return, checking a command
  needs no state, so it can be done anywhere, in parallel and once, and the ledger only compares keys.
