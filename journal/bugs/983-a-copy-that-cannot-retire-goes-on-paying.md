Status: fixed

Found by: the stories, seed 9858943.

# 983: A copy that could not retire went on paying

**How it showed.** Story 9858943 broke `copy_stops`. A restored image, whose original had since synced twice, was told to retire. It kept a receipt that had to wait, so it got `receipts_waiting`.
It had had signal, and had read its account, and it still did not know that it was a copy. With a live grant it would have gone on paying, and each payment would have been a fork.

**Cause.** `Retire` refused before it handed over the log. Only the answer to that tells a device of entries and requests that it did not make.

**Fix.** `Retire` hands over the log before it looks at what still waits, as `RetireAnyway` does. A copy stops, and gets `restored_copy`. The next try gets `receipts_waiting`.

**Tests.** `TestACopyIsToldWhatItIsThoughAReceiptKeepsItFromRetiring` and `TestTheStoriesThatFoundBugsNowHold` fail without the fix. No check was changed.

**Cost.** A retirement that is refused takes one more exchange. If that fails, the member sees its error in place of `receipts_waiting`; it would have stopped `--anyway` too.

**What we did not do.** The model could have excused a visit with no sync, since in this story the account's view showed nothing amiss: both logs had two entries.
But with a shorter log the view does show entries that the copy did not make, and the device went on paying then too. The client's test has that case.

**Tester.** On seven real nodes, a device's log was put back to an older copy and given a receipt that had to wait. The first `device retire` answered `restored_copy`, the copy could no longer pay, and the second answered `receipts_waiting`. Its original, refused for the same receipt, went on paying and syncing and then retired with `--anyway`, and the balances were right. Both tests fail without the fix, for the stated reason; the wallet's screen was not tried.
