Status: fixed

Found by: the model that attacked the fixes of 851 to 854, at 306e4c0f.

# 857: the console checked an import's names when its page was drawn, and not when it was signed

**How it showed.** A steward had an import's page open. Another admitted Bo, who was in it. The page gave no warning, *Sign and submit* went through, and Bo had two accounts and two credit limits.
This is the harm of [853](853-some-ways-to-finish-an-import-checked-no-names.md). A page that was drawn while its review failed gave no warning either.

**Cause.** Only `Review` looked for namesakes, once for each page.

**Fix.** The page hands `Approve` the namesakes that it warned of. `Approve` looks again before it signs, and refuses with `duplicates` if it finds another, or with the read's error if it cannot look.

**Tests.** `TestAnImportIsNotSignedWithANamesakeThatItsPageDidNotShow`, and in a browser `TestLong_AnImportWhosePageWasLeftOpenIsCheckedWhenItIsSigned`.

**Cost.** Signing an opening reads its names once more. As in 853, the check is not the ledger's: an account that is opened between the check and the order is not seen.
A name is warned of once, with its first account, so a further account under a name that the page warned of does not stop the order. The clerk cannot read names.

**Tester.** In Chromium, on real nodes at ea04d91a, an import whose page was left open was refused and opened nothing (2 of 2 with the finder's script). It was also refused for a name with markup and other scripts, for one with other accents and word order, for the last of 1,992 rows, and for a second namesake that came after the page had warned of a first. Each went through, with the right number of accounts, once its page was opened again. Without the check, the test fails for want of `duplicates`.
