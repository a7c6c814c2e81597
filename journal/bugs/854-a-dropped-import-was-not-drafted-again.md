Status: fixed

Found by: a model that read the console; then shown by a test.

# 854: the console did not draft again an import that the inbox had dropped

**How it showed.** A steward proposed an import, and did not look again until it had expired and left the inbox. Given the same file, the console showed the old order, which could not be finished.

**Cause.** `Import` drafted again if the order was superseded or expired, but not if this browser had never seen how it ended.

**Fix.** It drafts that one again too, with the same recovery keys, so whatever was opened is not opened again.

**Tests.** `TestAProposedImportThatTheInboxHasDroppedIsDraftedAgainAndOpensOnlyWhatIsLeft`.

**Cost.** If the import had in fact been finished, the new order needs its signatures before it shows the accounts.

**Tester.** In Chromium, on seven nodes built so that their date could be set, two proposed imports were left for 90 days until the inbox had dropped them: one never approved, and one carried out unseen. Each file was drafted again with the same keys; the first opened its accounts, and the second was a repeat and opened none. The test fails without the fix. The sentence that the fix changed in console.md says "or of one that has expired" twice.
