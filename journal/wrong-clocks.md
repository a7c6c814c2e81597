# Wrong clocks

## The problem

A reviewer set three of seven clocks a year ahead. A block's time is the median of five votes, so the ledger went there, and it never
goes back. Drafted orders were dated by the steward's machine, so every one had expired, a change of committee included. No node had
said a word about its clock.

Reading on, we found worse. Once the clocks are put right, CometBFT dates each vote a millisecond after the block. The ledger's time
would have stood still for a year: no grant would expire, no daily cap or quota of orders would be freed, and no hold could be advanced.
And with the ledger more than two heartbeats behind, only the nodes with slow clocks would propose any command.

## The options

| Option | Why not |
|---|---|
| An order that sets the ledger's time back | Expired orders are forgotten, so going back would let them take effect twice. Devices hold certificates with the later time, too. |
| Refuse a block that is far ahead of the node's clock, as CometBFT can | The next block's time is fixed by votes that are already cast. Refusing it halts the chain for a year. |
| Bound each block's step | At 40 blocks a second any bound is soon crossed, and one that is not makes real outages uncounted. |
| Ask the peers for the time every so often | More traffic on an idle link, which we are trying to cut. |
| **Change only the time that a node puts in its votes** | Chosen. No rule of the ledger changes, and no byte is added. |

## The design

- **A prevote carries the wall clock.** Only the precommits' times are ever used, so the field was free. We first meant to compare the times
  in all votes, but those follow the ledger: with the ledger ahead, every right clock would have been called slow.
  Prevotes were [wrong too](halts.md#the-time-after-an-outage), and the time now has its own message.
- **A precommit is dated no more than a second beyond what 2f+1 clocks have reached.** It now takes five wrong clocks to move the ledger ahead, and
  not three. Three slow ones can still hold it back, which is the harmless direction, since it can catch up.
- **If the chain is ahead of that, its time runs on** from the last block, by the monotonic clock, at 99%. Half speed would make up a year in
  two, but everything that lasts a day would last two meanwhile. Time that passes while every node is off is then not counted, which only keeps grants longer.
- **A proposer judges a block's staleness by the time that it would vote,** and not by its own clock. [That was later narrowed](halts.md#the-time-after-an-outage).
- **A node warns if it is 10 s from the median.** A vote that was held up makes its sender look slow, so it takes the later of two heights' readings.
- **Drafts are dated by a certificate.** With no answer in 5 s they fall back on the machine's clock, so that a steward can still work offline.

## What is left

A ledger that has gone a year ahead dates its statements a year ahead for good. A charter drafted with a wrong clock does that from the
start; `charter show` gives the date, but nothing refuses it.
