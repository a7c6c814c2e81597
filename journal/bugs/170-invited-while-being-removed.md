Status: fixed

Found by: a model, as second reader of the fix of 117.

# 170: a node could have itself invited back while it was being removed

**How it showed.** A dishonest node kept asking its peers to clear an earlier order that named it, while the handover that removed it was made. In 3 runs of 8 it was still served blocks afterwards.
It needs a change of committee or rules that a steward submitted in the minutes before. This is what was left of [bug 117](117-a-removed-node-reads-new-blocks.md).

**Cause.** Clearing an order invites the nodes that it names. A handover ends all invitations, but the old session goes on for a moment, and could give new ones that lasted until the order expired.

**Fix.** Invitations are given under the lock that a handover takes, and only for an epoch that has not begun.

**Tests.** `TestLong_ANodeCannotHaveItselfInvitedWhileItIsBeingRemoved` in `internal/node`, which then passed 20 runs of 20; `TestAnOrderOfAnEpochThatIsOverInvitesNobody` in `internal/node/membership`.

**Cost.** None known.

**Second reader.** The unit test failed with the check of the epoch taken out. Reading found nothing more.
