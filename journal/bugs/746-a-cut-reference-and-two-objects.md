Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 746: a reference was cut in silence, and `notices --json` printed two objects

**How it showed.** Each in two runs of two:

- `pay` of a standing request confirmed only the first 25 bytes of a `--ref` of 30, to make room for the till's number.
- `notices --json` printed its list and then an error, when the disk refused to forget them.

**Cause.** The function that adds the till clips the note, which suits a request's own words and not what the payer typed. And `notices` did not mark its error as coming after its result.

**Fix.** Such a `--ref` is refused, with how much of it fits. The error of `notices` goes to standard error.

The tester also saw that a sale which `--fetch` settles is in no sync's `receipts_paid`. That list is only what one sync settled, as cli.md says, and we left it. The page now says to take totals from `statement`.

**Tests.** `TestAReferenceThatDoesNotFitBesideItsTillIsRefusedAndNotCut` and `TestNoticesPrintsOneObjectThoughItCannotForgetThem`.

**Cost.** A `--ref` that was cut now stops the payment, until it is shortened.

**Tester.** A second tester paid a standing request on real nodes with 16 references, at and around the limit, with accents, spaces and a till's mark in them: each was kept or refused, and only a leading space was dropped. `notices --json` printed one object when the disk refused its write, and both tests fail with the fixes taken out. The third part was answered only in cli.md, and the program is as it was.
