Status: fixed

Found by: a model, by reading.

# 1583: A bill stays `confirmed` after its money has gone

A bill of 9.00 was refunded while a payment of 0.01 was on its way. It stayed `confirmed`. So did a bill whose payment lay beyond the window, and was in blocks that the committee lost.

**Cause.** A bill's state was computed from its state before, so it was `refunded` only if the table had seen a moment at which all was paid back. And a payment beyond the window was presumed to have survived.

**Fix.** The state is a function of the bill's payments. After an accepted loss, the statement is fetched back to the first bill. [The options](../bills-from-afar.md#a-bills-state).

**Test.** The transcripts "A payment during a refund does not keep a bill confirmed" and "An accepted loss reaches the bills beyond the window".
