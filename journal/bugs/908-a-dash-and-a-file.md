Status: fixed

Found by: the model that attacked the fix of 275, at 37352486.

# 908: Two crumbs of 275

**How it showed.** `receive - b.txt` kept the receipt on its input, passed over the file, and exited 0. And a request with a space before it, whose note ended in `.png`, was still taken for a file.

**Cause.** The fix of [275](275-three-small-faults-of-receive-and-pay.md) looked for more arguments only after a file, and for `payto:` only at the very start.

**Fix.** Both are looked for in those cases too.

**Tests.** New cases of `TestSeveralReceiptsAreRefusedAndNoneIsPassedOverInSilence` and `TestARequestWhoseNoteEndsLikeAnImagesNameCanBePaid`.

**Cost.** None.

**Tester.** On the real programs, `receive - b.txt` and `receive a.txt -` are refused, and each receipt alone is then taken. A request whose note ends in `.png` is paid with a space, a tab or a new line before it. Both new test cases fail with the fix taken out.
