Status: fixed

Found by: a model that tested the clients.

# 2437: The same named payment fails with `name_used` under new rules

**How it showed.** A device under version 1 of the rules paid a printed code with a long note, under an `--id`. Once it had heard of newer rules, the same command was told to choose a new name, which would have paid twice.

**Cause.** The note was no longer cut, so the payment seemed to be another.

**Fix.** A name also matches the payment with its note cut as version 1 cuts it.

**Cost.** None was seen.

**Test.** `TestANamedPaymentIsKnownAgainOnceItsNoteHasMoreRoom`.
