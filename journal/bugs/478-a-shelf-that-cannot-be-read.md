Status: fixed

Found by: a model, as second reader of the fix of 436.

# 478: A till that could not read its shelf hid what was owed, and did not say so

**How it showed.** In a test, a till had one old part of a bill on its shelf.

- With the shelf unreadable, as after a command that was run as another user, adding up any bill failed, and so did listing payments. By reading, `receive` and the wallet drop that error, and so would call a part of a new bill good with no word of the rest.
- With the shelf damaged or gone, the till answered from the history alone, and gave no warning. A bill whose payer had written a smaller amount in the reference then looks paid.

**Cause.** The fix of [436](436-memory-that-still-grows.md) made every sale read the shelf. It passed over damage in silence, failed for any other error, and took a missing list for an empty one.

**Fix.** Whatever the error, the till goes on from its record and its history, and gives the notice `unreadable`, once in each program. A list that must exist and is empty counts as damaged, and is not started afresh.

**Test.** `TestATillThatCannotReadItsShelfSaysSoAndStillAddsUpNewBills`, whose four faulty cases failed first.

**Tests whose demands changed.** `TestAPartStaysInTheRecordUntilTheShelfHasIt` demanded that adding up a bill fail with the disk's error. The new test demands the sum and the notice, and has its case of damage too.

**Cost.** A new kind of notice, which is not stored. `receive` and `payments` have `notices` in their JSON. The warning returns until the shelf does, or the device is replaced.

**Second reader.** A shelf that was older than the record gave a wrong sum with no warning: [481](481-a-shelf-that-is-older-than-the-record.md). The changed test keeps its other demands, and the new one is as strict for the new rule. Chromium shows the notice in both languages, from a supposed state, in `TestLong_TheWalletWarnsOfAListThatItCannotReadAndOfACodeThatLacksPartOfItsReceipt`.

**Second reader.** Later, its test failed with the notice taken out, and again with an empty list accepted. The commands went on and warned with a real shelf that was gone, emptied, cut short or replaced by a file: `TestTheCommandsGoOnAndWarnWhateverHasBecomeOfTheShelf`.
