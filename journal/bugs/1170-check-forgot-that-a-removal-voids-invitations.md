Status: fixed

Found by: the outside check, on ded9d1a5.

# 1170: The check from outside forgot that removing a steward voids invitations

**How it showed.** A run broke `no_false_refusal`, since the acceptance of an invitation was refused.

**The cause** was in the check. A handover that removes a steward voids every open invitation, as the specification says, and the check expected each acceptance to succeed.

**The fix.** `not_allowed` is excused only if the record has such a handover after the invitation, and the acceptance never succeeded. An acceptance that succeeds after such a handover now breaks `invitations_tell`.
Each full run removes a steward, and keeps one invitation until then.

**The test.** `TestOnlyAStewardsRemovalVoidsAnInvitation` holds both sides.

**Cost.** None to the system.
