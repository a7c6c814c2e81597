Status: fixed

Found by: story 7401598, one of 20,000 at c289e1d7.

# 1900: The stories' model forgot that one copy's withdrawal cuts another's grant

**How it showed.** An image of a device won 400 with request 2. Its original, which had 300, used the same number for a fetch that reached nobody, and took it back. Its next sync said that it kept 300 of the grants up to request 2, so the ledger freed 100.
When the image synced, it was told of 300 and offered 300. The model said `never_blocked`.

**Cause.** The model knew that a copy which [cannot tell](../giving-back.md#restored-backups) may give back the other's credit, but it did not count a fetch that is taken back with no answer.
The device was right. Neither copy nor the ledger could tell the two requests apart, and offering 400 would have broken `within_grant`.

**Fix.** Once such a withdrawal has reached a node, another copy whose grant it covers need offer only what the ledger still holds for it, and only after a node has answered it. After any other release by a copy the model demands nothing, which would have been too loose here.

**Test.** `TestACopyLosesOnlyWhatItsOriginalHasWithdrawn`.

**Tests whose demands changed.** `TestEveryPromiseHoldsThroughWholeStories`. The new rule lowers no demand in stories 1 to 200.
