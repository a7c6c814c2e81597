# The security review

## How it was done

The reviewer had written none of the code. It was read from the money outwards, once for each attacker in
[SECURITY.md](../SECURITY.md), and so were the parts of CometBFT that a peer's message reaches. Each suspicion became a test, which
had to fail before anything was mended. [bugs.md](bugs.md) lists the findings.

No way was found to overdraw an account, confirm a spend twice, reverse a confirmation or frame a device. The worst findings let one
lying node stop the committee, and a cheating member go unseen.

## One block, two forms

CometBFT compares blocks by the hash of their header, and votes for that hash *and* the hash of the block's bytes. The header does not
fix the bytes: a proposer can add a field that decoders skip, or change the round on the previous block's votes. A node that was given
one form, and then sees the others vote for the other, panics. In the test that took a fifth of a second. The lying nodes of the fault
tests had never found it: they scramble bytes, or propose different *commands*, and neither keeps the header the same.

| Option | Why not, or why |
|---|---|
| Catch the panic and restart the engine | The block is in the write-ahead log, and the liar has another turn within seven heights. |
| Refuse the block in `ProcessProposal` | It is shown neither the bytes nor an invalid block, and a node that refuses a block still holds it. |
| Patch CometBFT | A fork of the one part that we chose not to write. |
| **Screen each block before CometBFT sees it** | Chosen. A block is one part, so the check needs no state. |

The screen encodes the block again and compares, and verifies 2f+1 of the votes in it, since only their signatures fix the round. That
is five more signature checks a block, on some thirty. Comparing the round with the node's own would be free, but honest nodes can decide
one block in different rounds.

## Wrong guesses

- *Liars can move the time through honest nodes*, whose votes for no block are dated after whatever block they were shown. This
  version of CometBFT leaves such votes out of the median. But the same rule made a node date its vote in the year 10000, and panic.
- *Evidence in a block can crash its decoder.* The missing check that was suspected is there. Evidence is refused anyway: this chain has none.
- *The sit-out after a wiped disk is a height short.* The argument in `join.go` holds, as long as that node counts as one of the f.

## A receipt that is never paid and proves nothing

A hand-in that leaves a gap in the log waits for it to be filled. So a cheat could number its receipts from far ahead, never fill the
gap, and go on syncing in good standing. An honest tail leaves a gap only when it is full, so a shorter one now bars the device. A full
one cannot be judged, but the payee can see offline that it is more than 500 entries past its grant. Refusing such receipts was rejected:
the honest payer's spend is saved by then, so it would pay and get nothing. The payee is warned instead.

## Orders

The ledger remembers each order until it expires, refused ones too, so that none comes back to life. Any device could thus add to every
node's memory at will, and for ever by naming a distant date. A bound for each account would have let a thief's phone lock out the
recovery key, so it is for each key. The price is that the refusal past the bound is the one that cannot be remembered.

## Fuzzing

All 35 fuzzers ran for five minutes on one core each at c239bd5: from 44,000 inputs for the one that drives a running node, to 5.7
million. None found anything; every finding came from reading. After the signature checks and the ledger were made faster, the eight
that cover them ran again at ba863c4. Seven passed. `FuzzNoQueryCrashesTheLedger` ended with `context deadline exceeded` at the moment
that its time was up, having named no input and saved none, which points to Go's fuzzing driver and not to the ledger.
