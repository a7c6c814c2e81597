Status: fixed

Found by: a model, while it mended invitations that outlived a removed steward.

# 4139: A clerk's order outlived a steward who could have seen its invitations

**How it showed.** It was found by reading. Removing a steward voids the open invitations. But an order that the clerk had signed before could arrive afterwards, and open accounts with invitations from the same secret.

**Cause.** The clerk's orders rested only on the clerk's appointment.

**Fix.** From version 5, a change of the stewards supersedes them too.

**Test.** `TestAClerksOpeningDoesNotOutliveAStewardWhoMayHaveSeenItsInvitations`.

**Cost.** The clerk must give an order again if the stewards change while it is on its way.
