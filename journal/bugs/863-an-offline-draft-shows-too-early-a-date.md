Status: fixed

Found by: a model, as second reader of the fix of 810.

# 863: A signer could be shown too early a date for an offline draft

**How it showed.** In a test, a drafter set `offline`, left the roll out, and named a height that had not come. Signers were told that it was for whoever had its numbers by that day. It was carried out on an account that was opened a day later.

**Cause.** An offline draft is also good for whatever was given out up to its height, and with no roll that holds in any history and at any time. The fix of [810](810-a-signer-is-not-shown-the-roll.md) went by its date alone.

**Fix.** An order that names a height and no roll shows its expiry, whether or not it is offline. Our own drafts never do that.

**Test.** `TestASignerIsNotShownTooEarlyADateForAnOfflineDraftThatNamesAHeightWithNoRoll`. It fails without the fix.

**Cost.** None.

**Second reader.** Its test fails with the fix taken out. Read what a signer is shown against the ledger's rule, with and without `offline`, a roll and a height. Nothing was found.
