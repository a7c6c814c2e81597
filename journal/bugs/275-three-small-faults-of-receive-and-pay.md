Status: fixed

Found by: the model that tested the clients, at c0794c05.

# 275: `receive` dropped all receipts but the first, and two smaller faults

**How it showed.** `receive a.txt b.txt`, or two images, kept the first receipt and exited 0. `pay` could not pay a request whose note ended in `.png`. And a `receive` that could not print, and was run again a grant's lifetime later, refused its receipt as old.

**Cause.** Only the first file was read. A name's ending was looked at before the text's beginning. A paid receipt was forgotten though its verdict had not been told.

**Fix.** Several files, or images of different things, are refused, and none is kept. A text that begins `payto:` is no file. A receipt stays until its verdict has been told.

**Tests.** `TestSeveralReceiptsAreRefusedAndNoneIsPassedOverInSilence`, `TestARequestWhoseNoteEndsLikeAnImagesNameCanBePaid` and `TestAReceiptWhoseVerdictWasNeverToldGetsItAgainHoweverMuchLater`.

**Cost.** Every image that is named must now be readable, even after enough frames have come.

**Tester.** A tester ran the finder's script on seven real nodes at 37352486, and all three faults were gone; with each fix taken out, its test failed. Two texts, two receipts in one file, and mixed frames of two long receipts were all refused with nothing kept, and the untold last part of a bill got its verdict and its sum again after two lifetimes. `receive - b.txt` still passes over the file in silence, and a request with a leading space and a note like an image's name is still taken for a file ([908](908-a-dash-and-a-file.md)). The device's tests of parts and tickets still pass with the line in `shelveParts` taken out.
