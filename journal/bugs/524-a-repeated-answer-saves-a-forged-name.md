Status: fixed

Found by: a model, as second reader of the fix of 523.

# 524: A repeated answer saved the name from a retired committee's grant

**How it showed.** In a test, a till took a receipt whose grant retired keys had forged, and was stopped before it told anyone. It was then shown the same payment under a grant of the present committee, and saved the forged name for another member's account.

**Cause.** The fix of [523](523-a-retired-committee-renames-an-account.md) looked at the second text's committee, but the answer that was repeated had the first text's name.

**Fix.** A repeated answer saves no name.

**Test.** `TestATrueGrantDoesNotVouchForTheNameInAForgedOneThatWasShownFirst`, seen to fail first.

**Cost.** A till that dies between keeping a receipt and saving its name gets the name from the committee later.

**Second reader.** Without the fix its test failed. By reading, no other receipt saves a name from a retired committee's grant.
