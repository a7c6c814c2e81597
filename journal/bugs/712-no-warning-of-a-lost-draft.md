Status: fixed

Found by: a model, as second reader of the fix of 182.

# 712: The console gives no warning of a draft from lost blocks

**How it showed.** It was seen by reading, and then in a test of the console. A file that was drafted in a lost epoch, or before an accepted loss, was shown as any draft is, with the name of whoever has its account's number now.
The ledger supersedes it, so nothing is carried out. But its refusal says to give the order afresh, and a steward who did so from that page would give it for the wrong member.

**Cause.** Only proposals in the inbox were held against the handovers, and not the browser's own drafts and files.

**Fix.** The page of any such order that is not done says that it is void, and that its numbers may be other members' now. The clerk is not told, since the console drafts the clerk's openings again by itself.

**Tests.** `TestAStewardIsWarnedOfADraftFromBeforeAnAcceptedLossAndOfNoOther`, and `TestADraftFromALostEpochCannotBeApproved`, which now demands the warning too. Both fail without the fix. They test what the page is given; no browser test shows the notice.

**Cost.** None.

**Second reader.** Both tests failed with the fix taken out. The same harm was reached through the commands, and after a loss that began no epoch: [811](811-told-to-give-a-lost-order-afresh.md).
