Status: fixed

Found by: a model, as second reader of the fix of 901.

# 933: A member who reaches three nodes never hears that its key was replaced

**How it showed.** In a test of the client, a member drafted a `replace_recovery`, and its success came by a recall. The member could reach three nodes, and waited until its time ran out.

**Cause.** The fix of [901](901-three-nodes-hide-a-handover.md) waits for five nodes, lest the answer be older than a handover. But no answer is older than the order's nonce.

**Fix.** An order that the client has drafted in the same call needs no such question. One that was kept or passed around still does.

**Test.** `TestAMemberWhoReachesThreeNodesHearsThatItsKeyIsReplaced`, in `client`. It failed before.

**Cost.** None.

**Second reader.** Its test fails with the fix taken out. Nothing was found by reading it.
