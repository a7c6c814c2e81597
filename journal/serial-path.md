# Keeping spends off the serial path

## The problem

The first full burst in 30 s, on seven 8-core machines, had a p99 of 41 s with cores to spare. The nodes' own
metrics gave one reason: applying blocks, the one stage that runs on a single core, had taken 39 s on the slower machines and 17 s
on the fastest. A committee goes at the pace of its fifth-fastest node.

The ledger decoded each segment twice, once to see how much of it the grant covered and once to pay it, and between the
decoding steps it touched a random balance and appended to two lists for [reads of the past](reading-at-a-height.md).

## Options

`go test ./internal/ledger -bench Apply`, a million skewed spends over 300,000 accounts, three alternating runs:

| | ns a spend |
|---|---|
| Decode twice, with a quicker reader of numbers and with the lists reused | 96, 102, 109 |
| **Keep what verification has already decoded** | 17, 19, 23 |

Verification, which runs on all cores, reads every entry anyway to follow the hash chain. It now leaves a plain array of
kinds, payees and amounts. The ledger's loops over it are short enough for the processor to overlap their cache misses, and
the memory of the past points at the same array and copies nothing. It costs 16 bytes of garbage a spend.

We did not build the third option, applying credits on several cores. Credits commute, so it would work, but a refill in
the middle of a block reads its account's balance, and at 20 ns a spend one core is good for 50 million a second.
