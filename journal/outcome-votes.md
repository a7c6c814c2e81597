# Outcome votes

## The problem

A device needs proof that 2f+1 nodes confirmed its sync. It must check that proof on a phone, and show it to a payee with
no network, inside a receipt of 1,200 bytes. CometBFT's own commit does not give it: that signs a block's contents, before
anything has been applied.

## Options

These were weighed by arithmetic, and only the last was built. The rate is the crowd's 3,000 syncs a second, and a signature
check takes about 50 µs.

| | Signatures a node makes | What the device checks | |
|---|---|---|---|
| Each node signs each result | 3,000 a second, all to be sent to the node that answers | five signatures | the cost grows with the load |
| The device asks five nodes itself | the same | the same, over five connections | five handshakes a sync, and it waits for the slowest |
| Put the results' root in the engine's next header | none more | a header, a commit and a path, in the engine's encoding | each sync waits for a second block; applying holds up consensus; every client carries engine code |
| Threshold signatures | one a block | one signature | needs key generation among the operators at every change of committee, and a library beyond the standard one |
| **Each node signs each block's outcome** | one a block | five signatures and a Merkle path | chosen |

## What it costs

One more message delay after the block is saved. In a burst of 1,600 syncs a second, on a machine that was busy with much
else, the time from applying a block to holding its certificate was 11 ms, fsync included, of 128 ms spent in the node. A
node makes one signature a block and checks four: votes are kept unchecked until five agree, and later ones are dropped.

## What follows from it

- **The engine need know nothing of money.** Its application hash is constant, so blocks are applied beside consensus and
  not inside it. The engine no longer notices a node that computes something else, so the votes do: five signatures for
  another outcome stop the node.
- **A vote needs no record on disk.** The order is already agreed and the ledger is deterministic, so a node that forgot its
  vote would sign the same again.
- **Outcomes are chained.** One certificate proves every earlier block, so the archive keeps few of them, and a node that is
  catching up checks five signatures for megabytes of blocks.
- **Votes get lost,** with links and with restarts. A node that has waited 200 to 400 ms sends its vote again, and each peer
  replies with the certificate or its own vote. If too many nodes took a block from an archive, and so never voted for it,
  that height never gets a certificate of its own; its callers are told to try again, which is always safe.

## A trap

A result names its command by 16 bytes of its hash, to keep receipts short. That is safe against others, but a device could
find two commands of its own with one name in about 2^64 tries. A node therefore looks up "have I verified this already?" by
the whole hash. Otherwise it could apply one command where its peers applied the other, and be stopped for diverging.
