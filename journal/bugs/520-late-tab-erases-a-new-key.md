Status: fixed

Found by: a model, as second reader of the fix of 502.

# 520: A tab that finished joining late erased a new recovery key

**How it showed.** In a test with two wallets on one storage, one was held up as it began to finish joining with a recovery sheet. The other finished, and later accepted an invitation for a new sheet.
The first then went on, and erased the only copy of the account's new recovery key before it was on paper. A phone that freezes a tab can do that; it was not tried in a browser.

**Cause.** Joining ends by erasing the recovery key that the wallet keeps, and did so whether or not the wallet was still joining.

**Fix.** It does so in its turn at the notebook, and only if that says that joining has not ended.

**Tests.** `TestATabThatFinishesJoiningLateErasesNoNewRecoveryKey`.

**Cost.** One more write, once, while joining.

**Second reader.** Without the fix its test fails. Reading the other places that write the key, and the order of their locks, found nothing wrong.
