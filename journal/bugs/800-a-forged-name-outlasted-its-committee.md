Status: fixed

Found by: a model, as second reader of the fix of 721.

# 800: A forged name that a wallet had saved outlasted its committee, and hid the true one

**How it showed.** In a test, a wallet that had not heard of a handover scanned a card that three of the old keys had forged. After it had heard, it still showed that name when the account's number was typed.

**Cause.** [721](721-a-name-card-renames-an-account.md) saved a card's name for good if its committee was the newest that the wallet knew. Since that fix no card replaces a saved name, so by reading the account's true request showed the forged name too.

**Fix.** A card's name is saved with its epoch, and counts only while that is the newest that the wallet knows. A name from the statement or a receipt comes before it, and stays.

**Test.** `TestANameFromACardIsNotKeptOnceItsCommitteeIsKnownToHaveRetired`. It fails without the fix.

**Cost.** After a handover the wallet forgets the names of accounts that it has scanned, until its statement has a payment to them. The list of names has a new kind of key, `account@epoch`.

**Second reader.** The test failed with the epoch taken out of the key. By reading, the only names that stay come from a verified answer or a receipt of the newest known epoch, which three keys cannot forge.
