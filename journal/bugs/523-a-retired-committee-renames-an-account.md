Status: fixed

Found by: a model, as second reader of the fix of 522.

# 523: A retired committee's keys could rename any account at a till

**How it showed.** A second reader of [522](522-a-retired-committees-forgery-names-another-member.md) read it, and a test then showed it. A till that knew of a handover took a receipt whose grant the old keys had forged, and saved the name in it for another member's account.

**Cause.** A till saved the name of every grant that verified and had not expired.

**Fix.** It saves a name only from a grant of the newest committee that it knows.

**Test.** `TestARetiredCommitteesKeysCannotRenameAnAccountAtATillThatKnowsOfTheHandover`.

**Cost.** The name of a payer who has not synced since a handover is on the receipt, but is saved only once the till has read it from the committee. A receipt is parsed once more.

**Second reader.** An answer that was repeated got round it: [524](524-a-repeated-answer-saves-a-forged-name.md).
