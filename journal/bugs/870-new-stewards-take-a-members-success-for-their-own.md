Status: fixed

Found by: a model, as second reader of the fix of 820.

# 870: New stewards take a single key's success for their own

**How it showed.** In a test of the ledger, and in random histories, a thief who had the recovery key signed the stewards' draft to replace it, and a liar kept the recall of that. The stewards changed, and the new ones gave the draft.
Their client accepted the old recall, which said that it was done, while the ledger said `superseded` to their copy. The key had been replaced, but not as the stewards do it: the thief's quotas and what it had honoured stayed, and nobody would give the order again.

**Cause.** The fix of [820](820-a-recall-from-before-the-stewards-took-office.md) rests on a change of stewards superseding the order. That keeps a refusal true, but not a success.

**Fix.** A recall that is not the stewards' is not believed if the signatures meet the threshold in a later epoch. Before a client accepts such a success, it asks the other nodes for the handovers that it lacks.

**Tests.** `TestNewStewardsDoNotTakeAMembersReplacementOfAKeyForTheirOwn` and `TestNoRecallThatALiarHasKeptMisleadsASender`, in `internal/ledger`; `TestStewardsWhoseClientIsBehindAreNotGivenASingleKeysSuccess`, in `client`.

**Cost.** One more rule for clients. When a single key's success comes by a recall, the client asks for the nodes' status once more, and waits up to 5 s for silent ones.

**Second reader.** Its two directed tests fail without the fix. By reading, the client's loop ends, since it goes round again only after learning a handover. But it made do with f+1 nodes, who could still hide one: [901](901-three-nodes-hide-a-handover.md). A refusal had a like hole: [900](900-a-certified-not-allowed-that-is-not-final.md).
