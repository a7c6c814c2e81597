Status: fixed

Found by: a model, as second reader of the fix of 343.

# 862: A direct order that waited while blocks were lost was signed again for another member

**How it showed.** In a test of the client, the stewards set Ada's limit. Before the order arrived the blocks that opened her account were lost, and Bo was given her number.
The ledger refused it as superseded, as [343](343-the-same-recovery-made-twice.md) says. The client signed it again, unasked, and Bo got her limit. It was not tried with running nodes.

**Cause.** Every superseded order was drafted again, whatever had superseded it.

**Fix.** If the order has a number, and the roll has changed since it was first drafted, the client looks before it signs again. It stops if it has learnt of an accepted loss meanwhile. Otherwise it shows the nodes the certificate that it first drafted by, and stops if they find that it contradicts their history.
The giver then gets `superseded`, which says to check whose the numbers are now. The commands that bring in a new key, and `--propose`, ask the same question; they have no test of their own for it.

A command that first hears from the committee after the loss, or is run again, has seen no other history, and means whoever has the number then.

**Tests.** `TestAnOrderThatWaitedWhileBlocksWereLostIsNotSignedAgainForWhoeverHasItsNumber`, which fails without the fix. `TestAnOrderForADeviceThatItsBlockLackedIsSignedAgain` guards the ordinary case.

**Cost.** One more round of calls for an order that is superseded just as a number is given out. One that waited through an accepted loss must be given again. No format changed.

**Second reader.** Its test fails with the fix taken out. Read every place that signs a superseded order again, and what the nodes make of the certificate that is shown to them. Nothing was found.
