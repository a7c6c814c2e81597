Status: fixed

Found by: the model that reviewed e5629717.

# 4251: A long bill or note pushed the numbers out of an OFX memo

**How it showed.** An `--id` of 170 bytes with a note of 64 letters cut into the other account's number. libofx, which counts bytes, cut a Chinese memo in the middle of a letter.

**Cause.** The memo was cut at its end, and by letters.

**Fix.** The bill and the note are cut, at a whole letter, so that the memo has at most 255 bytes.

**Test.** `TestALongBillOrNoteLeavesAMemoItsNumbers`, in `app/statement`.
