Status: fixed

Found by: the model that tested the wallet and the console, by reading. The test then showed it.

# 990: A printed code with a note like `till-3-eggs` belonged to device 3

**How it showed.** The till that printed the code kept each of its receipts as pending, with `wrong_till`, while device 3 would call them good. The note was not shown.

**Cause.** The reference, `till-3-eggs @till7`, was read as that of a single request of device 3.

**Fix.** A reference that ends by naming the till that printed it is never a single request's.

**Test.** `TestAPrintedCodesNoteCannotNameAnotherTill`.

**Cost.** A device with an older build still reads such a reference the old way.

**Tester.** A second tester tried a printed code with such a note on seven real nodes, with two tills in Chromium and a payer on the command line. It could be paid twice, the till that printed it called both receipts good, and the other till warned. Five more references that mix the two forms were each good at exactly one till, and the test fails with the fix taken out.
