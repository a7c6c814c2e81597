Status: fixed

Found by: the review of 13a9591.

# 316: Run again, two commands give the wrong answer

**How it showed.** `device add --public-key` failed with `already_enrolled`, though its first run had added the device. `replace-recovery` called a key the account's, though it had been replaced since.

**Cause.** Neither looked at the account.

**Fix.** Both read it. The first gives the device's number with `repeated`, until the device has had a grant. The second fails with `key_replaced`, for members and stewards, and never puts the key back.

**Tests.** `TestLong_AddingAPublicKeyAgainGivesItsAnswerAgain`, `TestLong_ARecoveryKeyThatHasBeenReplacedIsNotCalledTheAccounts`.

**Cost.** One more read on a second run.

**Second reader.** Both tests failed, for the stated reasons, with the fix taken out. Nothing more was found by reading.
