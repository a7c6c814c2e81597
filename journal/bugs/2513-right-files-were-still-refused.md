Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2513: files that version 2 read rightly were still refused

**How it showed.** After [2268](2268-ordinary-files-were-refused.md), `bad_csv` still met the heading `Amount (tallies)`, the title `Ten Cent Store`, `€` beside `EUR`, a column `Approved` of ones and zeros, a running total, and some addresses of two lines.

**Cause.** A heading could have only known words in its brackets, but a cooperative calls its unit what it likes, in any language. The other checks went by one word, without looking at what stood around it. No test had many right files.

**Fix.** Brackets may hold anything but a scale, a measure such as hours, or for a balance another sign. In a title, a word for a scale does not count inside a name. A seeded test makes batches, lists of members and files of limits as people save them, and then puts one mistake into each. These are the results for 12,000 seeds, of which the test runs the first 3,000. The model that wrote the reader also wrote the generator, and half of its headings have brackets, so they are no estimate for real files.

| Reader | Right files refused | Mistakes passed |
|---|---|---|
| d2daf9ed | 120 | 10,185 |
| b16f41dc | 6,808 | 1,338 |
| this fix | 10, all of which d2daf9ed refused too | 0 |

[2542](2542-a-looser-reader-let-wrong-files-through.md) has since narrowed what brackets may hold.

**Cost.** Scales are known by a list of words in about fifteen languages, so a part of a unit with another name is taken for the unit, as it was in version 2. `Amount (hours)` is refused even where the ledger's unit is the hour.

**Tests.** `TestFilesAsPeopleSaveThemAreReadAsTheyWereMeant` and `TestAFileWithOneMistakeIsRefusedWithItsLine` in `cmd/tallyline`, and `TestWhatChangesNoAmountIsPassedOver` in `app/table`.
