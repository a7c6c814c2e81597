# Holes in the first design

We began from a written plan. Where it and the promises disagreed, the promises won. These are the places.

| The plan | The hole | What we built |
|---|---|---|
| A receipt is signed like any segment, over the chain's head | Heads let a payee guess the payer's other spends, and a spoiled tail proves nothing | [A signature over the spend and the sealed bytes](receipts.md) |
| A segment wholly below the tip has no effect | A fork there was never proved | [Accusations](receipts.md#a-fork-below-the-tip), made from the archive |
| A hand-in past the tip is told where to resume | A cheat could pay with receipts that never settle, and stay unbarred | [A short tail that leaves a gap bars it](security-review.md) |
| A grant's lifetime starts at the next block's time | After a change of committee that time is stale too | [The next *later* time](lost-devices.md#details-that-took-thought) |
| Believe a refusal from f+1 nodes | Two liars and one honest node that is behind can deny a device's enrolment | [2f+1, if it depends on the ledger's state](hedging.md) |
| Every order takes effect once | A *refused* order could be replayed when it would succeed | [Refusals are remembered too](what-a-block-keeps.md) |
| Archive the confirmed blocks | A liar's replays would fill every disk | [Only the commands that changed something](what-a-block-keeps.md) |
| Only stewards replace a recovery key | The one steward who sent an invitation would own the account for good | The key may replace itself, and the wallet does so on joining |
| Embed CometBFT's node | Its network stack, mempool and stores were the cost and the stalls | [Its consensus alone](engine.md), [ordering digests](ordering-digests.md) |
