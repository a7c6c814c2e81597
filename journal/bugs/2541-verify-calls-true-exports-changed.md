Status: fixed

Found by: a model that tested the operator's tools.

# 2541: `verify` called untouched exports changed

**How it showed.** `verify` said "it was changed or cut short" of two kinds of true export. One was written by release 1.0.0, from a ledger that had a long note or an old number. The other was of blocks that an accepted loss had since given up.

**Cause.** Verifying writes the text again, and release 2.0.0 words those two things differently. Every failure also had the same explanation.

**Fix.** The first place where the wordings differ shows which release wrote the file, and the rest must then agree. An export of lost blocks is still refused, but it is checked to its end, and the message gives the true reason.

**Cost.** None was measured.

**Tests.** `TestAFrozenExportVerifiesInEitherReleasesWordingButNotInBoth` and `TestAFrozenExportOfLostBlocksIsRefusedForThatReason`, in `app/export`. The released programs wrote their files.
