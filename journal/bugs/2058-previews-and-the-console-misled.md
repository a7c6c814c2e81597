Status: fixed

Found by: the review of what businesses use, and a model that tried the console in a browser.

# 2058: a preview passed what paying refused, and the console misled

**How it showed.** After [1564](1564-a-preview-passed-what-paying-refused.md), `--preview` still passed a used name, a device that could not pay, and a total beyond the credit. In another browser the console offered a finished import as new, and in the same one it only said "Carried out". It did not warn of a pay-out that was too large or went to a closed account. It gave a corrected name as the old one too, did not find old number 130 as 0130, offered to make a till for staff the main device, and showed the reference `café` with an escape.

**Cause.** The preview ran only the first of the checks of paying. The console took a list that had begun for one that was unfinished. The rest were cases that its screens had left out.

**Fix.** Paying and the preview run one function of the device. Since a preview must not take credit, it judges from the account whether `--fetch` could get enough. The console refuses a finished list before anybody signs, and says each of the other things rightly.

**Cost.** A preview now fails where it used to list a batch that could not be paid.

**Tests.** `TestABatchIsCheckedWholeAndPaidOnce` in `e2e`; `TestAFileThatWasImportedIsNotOfferedAsNew`, `TestAStewardIsWarnedOfAPayOutThatCannotBeMeant` and `TestARefusedReferenceIsShownAsItWasTyped` in `web/internal/console`; `TestLong_ACooperativeMovesInThroughTheConsole` and `TestLong_TheConsoleMarksATillForStaffAndDoesNotOfferToMakeItMain` in `web`.
