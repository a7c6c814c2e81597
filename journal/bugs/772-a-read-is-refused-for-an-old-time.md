Status: fixed

Found by: the outside check of c0fc6c1, in `old_heights`.

# 772: A read is refused if the quick nodes show an old time

**How it shows.** In the run that showed [771](771-joining-times-out-though-all-answer.md), once the three nodes' certificate was some three minutes old, `device join` and `balance` both failed with `stale_height`: "this query has expired".
It takes two liars, one node that is that far behind, and four that take over five seconds. Faults may make a member wait, but must not give a wrong refusal. Nothing is lost.

**Cause.** By reading, the client dates its query by the newest certificate that it has seen. When that is refused as expired it asks for certificates once more, again for five seconds, and then gives up.
The fix of [617](617-a-new-device-is-told-it-is-unknown.md) gives slow nodes longer only for an unknown account or key.

**Fix.** `stale_height` from f+1 nodes shows that an honest one is further on. So a read that may choose its height never ends with it: it waits for a higher certificate and reads there, or says `unavailable`.
Slow nodes get 10 s, and twice as long each time. That no longer starts afresh with each higher certificate, since liars could show one old one after another.
A till's update moves on in the same way, and an export first finds a height that nodes can answer at. A read at a named height is called stale only once slow nodes have been waited for, and a higher block is known.

**Tests.** `TestAReadWaitsForSlowNodesIfTheQuickOnesShowAnOldTime`, `TestNodesThatShowOneOldHeightAfterAnotherCostAReadOnlyTime`, `TestATillSettlesThoughTheQuickNodesShowAHeightThatIsTooFarBack`. Each fails without the fix.

**Tests whose demands changed.** Both demanded the wrong refusal. `TestAStewardIsNotToldThatANewAccountIsUnknownFromAnOldHeight` now demands the answer.
`TestAReadMovesOnFromAHeightThatIsTooOldUnlessItWasAskedFor` demands `unavailable` where no newer height is ever shown.

**Cost.** Such a read waits, where it failed. With three nodes silent, finding a higher height takes 10 s or more, where it took 5. An export makes one more query. No format changed.

**Second reader.** The three tests failed without the fix, and the two changed ones are as strict. By reading, no read goes below what its device has seen. A later page waited too long for silent nodes: [890](890-a-later-page-waits-for-silent-nodes.md).
