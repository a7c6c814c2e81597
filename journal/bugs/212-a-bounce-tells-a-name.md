Status: fixed

Found by: the review of 13a9591.

# 212: A bounced payment later tells its number's owner's name

**How it showed.** A member paid 0.01 to a number that was not open, and got it back. Once that account was opened, the statement named it.

**Cause.** Every account in a statement's lines was named, if it existed at the time of reading.

**Fix.** An account keeps the height at which it was opened, and only a later line names it.

**Tests.** `TestABouncedPaymentTellsNoName`.

**Cost.** Eight bytes for each account, and the checkpoint's format.

**Second reader.** Its test fails without the fix. By reading, every name in a statement or in a till's news comes through that one check.
