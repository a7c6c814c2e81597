Status: fixed

Found by: a model that tested the core.

# 2903: A notice blamed an accepted loss for a member's own order

**How it showed.** A member raised a cap, and that order outlived a loss. A device that had not heard of it said that the committee had lost records, so a device could pay more than its last cap, and told the member to cap it again.

**Cause.** The device compares its last view with the new one. It cannot tell whether that view is from a block that was kept, since heights are used again after a rollback.

**Fix.** The notice says only what the device knows: that records were lost, and that the safeguard no longer holds. It asks for the cap again only if the member did not raise it. It still comes in both cases, since silence about a lost cap would be worse.

**Test.** `TestTheNoticeOfAnUndoneCapAllowsThatTheMemberRaisedIt`, in `cmd/tallyline`.
