Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1147: A good recovery sheet is called expired

**How it shows.** A valid sheet, given under "Join with an invitation", "has expired, has been used or replaced".

**Cause.** The fix for [307](307-invitation-used-in-secret.md) refused such words with the code for a used invitation.

**Fix.** The wallet says that they are a sheet, and goes on if the member says that it is their own. Going on unasked would bring 307 back. The command line says the same.

**Test.** `TestLong_ATillForStaffIsNeverGivenCredit`, `TestLong_ASheetThatCameAsAnInvitationsLinkIsCalledASheet` and `TestARecoveryKeyThatIsGivenAsAnInvitationIsCalledWhatItIs`.
