Status: fixed

Found by: the model that wrote the change that moved votes into the block log, which first took it for a fair price.

# 1520: after a power cut, damage to the block log hid the node's last votes

**How it shows.** The power fails, and one bit flips in what the log gained during its last 16 votes. The node takes the damage for the log's end, and may vote again where it has voted, unless a peer in reach shows it that vote.
Release 1.0.0 synced `last-vote` before each signature, and so never did. That made it a regression.

**Cause.** A log that only grows cannot show how long it should be, and `last-vote` was synced only after every 16 votes.

**Fix.** Each file of the log begins with a seal, which says where its last two votes end. It is overwritten for each vote, and shares that vote's fsync. A log that stops before the earlier vote is damaged.
One that stops before the later vote may only have been torn, and that vote was then never signed. It counts as torn if the file is short or has a sector's end of zeros, and otherwise as damaged.
`last-vote` is synced at the first vote in each file, which shows if a whole file has gone. The background syncs are deleted.

| Considered | Why not |
|---|---|
| Sit out after any unclean end of the log | A power cut of three nodes would halt the committee. |
| Hear from peers after an unclean end | A node does so at every start. It does not help if only liars in reach saw the vote. |
| Sync `last-vote` before each signature again | Each block would wait for four fsyncs in place of two. |
| Take a torn vote for signed | The node may lack the lock or the bundles that it depends on, so three such nodes would never end the height. |

**What was left,** until [2072](2072-a-node-forgets-its-last-votes.md) replaced the seal. Damage that looks just as if the last write had never reached the disk still passes for an old disk ([140](140-an-old-disk-with-no-witness-in-reach.md)), as a lost write of `last-vote` did in 1.0.0.
So does other damage to that one write, if a liar has put a sector of zeros later in it.

**Test.** `TestDamageAfterAPowerCutNeverHidesAVote` and `TestAVoteThatAPowerCutTearsIsNotTakenForDamage` in `internal/consensus/signer`.
