# Receipts that settle, and give nothing away

## The problem

A receipt must let its payee check a payment offline, and hand it in with all of the payer's earlier unconfirmed entries,
without seeing those entries and without being able to frame the payer. With ten of them it has to fit in 1,200 bytes.

## The first design, and its two holes

The plan was one signature for everything: the device signs its chain's head; the receipt shows the previous head and the
spend, from which the payee works out the signed head; and the earlier entries ride along, sealed. We found two holes
before building it.

1. **Heads leak entries.** An entry is a payee, an amount and a time: about 45 bits, and far fewer for someone with a
   suspicion. A stall that gets two receipts with one spend between them has the heads on both sides of that spend, and can
   try guesses against them.
2. **A rubbish tail proves nothing.** If the signature does not cover the sealed bytes, a payee can spoil them. Then either
   honest devices can be barred, or cheating ones cannot.

## What we built

The device signs the spend, its running total and the *sealed bytes*. Opening them is deterministic, so that one signature
vouches for the entries inside as well, and the tail needs none of its own. No head appears outside the seal. The grant has
only a hash of the head, and the chain starts from a secret. The running total counts from the grant's tip, not from the
device's first day, which would have shown every payee its lifetime turnover.

| Part, with ten earlier entries and a grant from a full block | Bytes |
|---|---|
| Outcome and five votes | about 405 |
| Merkle path, 12 steps | 387 |
| Standing, spend with a 16-byte reference, signature, sealed tail | about 370 |
| Measured in all | **1,162** |

[Folding the votes](scanning.md#the-receipt) saved 127 bytes, and was taken out again. A signature inside the tail as well would have made 1,226. The path is why a block holds at most 4,096 commands. With ten
nodes, or with long references on the earlier entries, a receipt from a full block is over 1,200 bytes; it still works.

## A fork below the tip

The ledger keeps one head for each device, so it cannot tell whether a receipt below the tip is the spend that it
confirmed. Keeping every head would cost 32 bytes a spend, five times the spend itself. The payee asks the history
instead, and a node that finds a difference in its archive submits both signed commands as an *accusation*, which the
ledger can check with no history at all.

## What a payee still learns

The payer's account, the device's allowance (which for a member with one device is all of their credit), how much of it is
used, and roughly how many entries are unconfirmed.
