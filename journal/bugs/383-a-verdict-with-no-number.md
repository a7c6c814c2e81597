Status: fixed

Found by: a model, as second reader of the fix of 302.

# 383: One steward can archive a verdict that has no number

**How it showed.** A steward proposed a postdated order. The ledger said `malformed`, which was not in the list of verdicts, and the client read `newer_version`.

**Cause.** An unlisted verdict is written as the first free number, and that is hashed into the block. So, by reading, any later build with one more verdict would have failed to replay that block, and disagreed with its peers about a new one.

**Fix.** `malformed` is verdict 37.

**Test.** `TestTheVerdictOnAPostdatedProposalCrossesTheWire`, seen to fail first.

**Cost.** One more verdict.

**Second reader.** The test failed with the verdict taken out of the list.
