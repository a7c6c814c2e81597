Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1880: An accepted loss revives keys that were withdrawn

A bookkeeper was dismissed in blocks that were then lost. The key read the account again, and nothing told the member. The same held for a dismissed clerk, an invitation that was used or replaced, a device that was reported lost, and a replaced recovery key.

**Cause.** The ledger that goes on cannot know what the lost blocks withdrew.

**Fix.** Under version 3 of the rules, an accepted loss ends every key that somebody else can give again: all bookkeepers', the clerk's, and all open invitations.
A device compares its last view of the account with its first after the loss. It gives the notice `undone` if a lost device is back, the recovery key differs, or a pause is gone.

| Option | Why not |
|---|---|
| End devices and recovery keys too | Nobody could pay, or show whose an account is. |
| Have a device give the lost order again | It does not keep the recovery key that signed it, and a thief's orders would come back in the same way. |
| Warn every device after every loss | Nearly all of 900,000 warnings would ask for nothing. |

**Cost.** A loss soon after a large import voids all of its invitations that are still open, as removing a steward does.

**Left.** A stolen device or an old recovery key worked until the member acted on the notice. [2071](2071-a-loss-revives-lost-devices.md) deals with that.

**Test.** `TestAnAcceptedLossRevivesNoBookkeeperClerkOrInvitation` and `TestAMemberIsToldOnceOfEachSafeguardThatAnAcceptedLossHasUndone`.
