Status: fixed

Found by: a model that tested what a device stores.

# 2862: Losing only the notebook's head shut the whole wallet

**How it showed.** One row was deleted from the browser's store `heads`: that of the notebook, which has the member's nicknames. The wallet then failed with `corrupt_log`, although every record was whole.

**Cause.** A list that has records and no head must not pass for a new one, so it was called damaged. That is right for the device's log, but a list of one value needs no head.

**Fix.** A list other than the log that has one record and no head takes its head from that record's number. The next write stores the head again.
A notebook whose only record is lost or damaged still gives `corrupt_log`.

**Cost.** Reading a list that has no head takes one more request.

**Test.** `TestLong_AWalletThatLosesItsNotebooksHeadKeepsItsNicknamesAndPays`, in `web`.
