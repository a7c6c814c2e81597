Status: fixed

Found by: the review of 13a9591.

# 307: A steward uses an invitation in secret, and keeps the account

**How it showed.** In two ways. A lying node showed the steward the member's acceptance; she accepted first, and then put in the member's device and recovery key, so that the member was told `already_enrolled` and took it for success.
Or she accepted, and made the invitation itself the recovery key; the member typed its words, and the wallet joined as if by a recovery sheet.

**Cause.** The ledger took any present recovery key's acceptance for a repeat. The wallet let the committee's answer overrule what the member said the words were.

**Fix.** A key that an earlier recovery key put in cannot repeat an acceptance. Words that the member calls an invitation never join as a sheet.
A wallet that asked for a new sheet shows it only if it is the account's one device in use, as an acceptance leaves it.

**Tests.** `TestAnInvitationThatAStewardTookFirstIsVoidThoughTheMembersKeysWerePutIn`, `TestTheWordsOfAnInvitationThatWasUsedDoNotJoinAnAccount`, `TestNoNewSheetIsShownForAnInvitationThatAStewardTookFirst`.

**Cost.** A member who chooses *Join with an invitation* and gives a recovery sheet is now refused, and must choose the other button.
A member who gives a steward's words as a recovery sheet has a key that the steward has seen, as with `account open`.

`TestLong_ATillForStaffIsNeverGivenCredit` joined with the wrong button. It now demands the refusal, and then uses the other.

**Second reader.** The first two tests passed with the fix taken out: the steward's orders named no block, so a later change had them refused. They now demand that her orders take effect and that the member gets `invitation_void`, and all three fail without the fix. Reading her other orders of steps found none that the member is not told of. The staff till's test is as strict as before.
