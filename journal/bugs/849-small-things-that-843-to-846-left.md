Status: fixed

Found by: the model that attacked the fixes of 841 to 846.

# 849: small things that the fixes of 843, 845 and 846 left

| How it showed | Cause | Fix |
|---|---|---|
| A clerk who might open 600 accounts imported 500, and was refused the same file in another browser. | The console's draft counted the whole file against the allowance. | It uses `Orders.CheckClerk`, which passes over what is done. |
| The console said that a clerk's invitations cannot be made again once the import is removed. They can. | The text was older than the fix of 846. | The text makes that exception. |
| An expired import asked for signatures on its expired orders, and then for new ones. | `not_allowed` comes before expiry, and the command looked only for a handover. | It looks at the expiry too, and drafts again first. |
| `cooperative pay` paid `inv7`, and again with U+200B after it or U+FEFF before it. | Only spaces were trimmed. | A reference with a character that cannot be seen is refused. Dropping the character would have made a new name for an order that was given with it. |
| A device's folder was moved away under an open app, and `Refresh` made a new one with only a history. | A list made every folder above it. | It makes only the two beneath the device's. |

**Tests.** `TestAClerksSameFileNeedsOnlyTheAllowanceForWhatIsLeft`, `TestLong_AnExpiredImportIsDraftedAgainBeforeItAsksForSignatures`, `TestAReferenceWithAnInvisibleCharacterIsRefused` and `TestAFolderThatWasMovedAwayIsNotMadeAgain`. The console's text has none.

**Cost.** A reference cannot hold a no-break space or a joiner, which some scripts use. References that only look alike, such as with a Latin and a Cyrillic `a`, are still two.
`folder.OpenCache` makes two folders at most, so the device's folder must exist before its history is used.

**Tester.** In Chromium, a clerk allowed 600 accounts imported 500 and got the same invitations in another browser; on four real nodes, expired imports finished after one round of signatures, by file and by proposal. References with a zero-width space, a soft hyphen, a joiner, a tag or a direction mark were refused, and all four tests fail without the fixes; the moved folder was checked only by its test and by reading. The table's "a character that cannot be seen is refused" has one exception: `inv7` followed by the blank braille cell U+2800 was paid as a new reference (2 of 2). So were `Café 7` with its accent as a separate character, and `inv 8` with two spaces, which the cost's words on references that look alike cover.
