Status: open

# 772: A read is refused if the quick nodes show an old time

**How it shows.** In the run that showed [771](771-joining-times-out-though-all-answer.md), once the three nodes' certificate was some three minutes old, `device join` and `balance` both failed with `stale_height`: "this query has expired".
It takes two liars, one node that is that far behind, and four that take over five seconds. Faults may make a member wait, but must not give a wrong refusal. Nothing is lost.

**Cause.** By reading, the client dates its query by the newest certificate that it has seen. When that is refused as expired it asks for certificates once more, again for five seconds, and then gives up.
The fix of [617](617-a-new-device-is-told-it-is-unknown.md) gives slow nodes longer only for an unknown account or key.

**What is left to try.** Nothing was tried. An expired query also proves that there is a newer block, so the client could wait for it in the same way.

**Test.** `TestAReadWaitsForSlowNodesIfTheQuickOnesShowAnOldTime`, expected to fail.
