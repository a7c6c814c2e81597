# Save the lock, and not the messages

## The problem

A node that has precommitted a block is *locked* on it, and must still be so after a restart. CometBFT remembers by writing every
message that it is sent to a write-ahead log, before looking at it, and replaying them. Our signer refused to sign at a height
where the replay had not found the lock again, which is safe, but means that losing the log stops the node there.

A review from outside had two liars withhold their precommits, so that one height never ended, and then send votes with 120 KiB of
extension. In five minutes CometBFT's own cap of 1 GiB pruned the start of the log. After a restart four honest nodes were
without their lock, and the chain never moved again, even with seven honest nodes.

Reading the code for relatives found one that needs no flood. A liar prevotes for nothing, and then for the block. CometBFT counts
the second vote if a peer has claimed a quorum for that block, but does not log the claim. So the replay drops the vote, finds no
quorum, and has no lock.

## Options

| | |
|---|---|
| Refuse extensions, and keep the log | A liar can still fill 1 GiB with well-formed votes, in an hour or so. The second fault stays. |
| Log only the messages that had an effect | Bounded, but still a replay, which must reach the same state without the claims and the timing |
| Save the lock alone | Safe, but after everyone restarts, a node in an earlier round can never be shown the votes that ended it |
| **Save the lock and the votes counted, before each signature** | Chosen. It is what DiemBFT's safety rules do: keep the state, not its history. |

Only the last was built. The state is a record in the window, so it has no file or format of its own. Nothing needs saving for a
first-round proposal or prevote, and a vote is saved once. So a height costs at most two votes a node for each round that this
node itself has reached, whatever it is sent. A thousand of a liar's votes added 224 KB to the log, and add nothing now.

Counted from the code, a block now takes five flushes on a node that does not propose it (bundles, prevote, lock, precommit, decision), and took nine.

## The price

CometBFT has no switch for its log, so `replaceWAL` sets one unexported field by reflection. The lock and the round are exported fields,
which we set before it starts. A test of each fails if an upgrade changes them.

## Traps

- **It must start in the round that it left.** Our first plan was to restore the lock, start at round 0 and let the saved votes carry it
  forward. But CometBFT drops its lock on a quorum for nothing in the *current* round, even if the lock is from a later one.
- **Nothing sets a restored node's timers going** but a vote that it has not counted. So the votes of its last round go through the queue, and only the earlier ones straight into its sets.
- **The state is saved before the vote record,** so the newest state may be for a signature that was never made. It is passed over.

## Reports

The same review sent a 15 MiB "block" of six million empty votes, which took 2.2 GiB to decode. A report is now a list with a bounded
count, a block is at most 64 KiB, and its votes are counted before they are decoded: 30,000 empty ones still fit in a block, and took 29 MB.
