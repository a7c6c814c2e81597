Status: fixed

Found by: a model, as second reader of the fix of 870.

# 901: Three nodes hide the handover that seated the stewards

**How it showed.** In a test of the client, as in [870](870-new-stewards-take-a-members-success-for-their-own.md), a liar gave the stewards an old recall of a thief's success. Two liars and a node that was cut off then showed the old epoch,
while the other four were silent or out of reach for 20 s. The stewards were told that their order was done, though their copy would have been superseded.

**Cause.** The fix of 870 asked for a quorum's status, but made do with f+1 answers after 5 s, or once the other calls had failed.

**Fix.** For a `replace_recovery` or a `set_levy`, it waits for 2f+1. A single key's success of any other kind holds for the stewards too.

**Test.** `TestThreeNodesCannotHideTheHandoverThatSeatedTheStewards`, in `client`. Both of its cases failed before.

**Cost.** When a single key's success of those two kinds comes by a recall, as it may in a flood, the sender hears `unavailable` unless five nodes give their status in time. The order has taken effect all the same. No format changes.

**Second reader.** A refusal never waits for the five nodes. A success did so needlessly for an order that had only just been drafted ([933](933-a-new-order-waits-for-five-nodes.md)), and did not for a confirmation of the very bytes ([932](932-an-old-confirmation-of-the-stewards-own-copy.md)). The client in `checks/protocol` now keeps this rule too.
