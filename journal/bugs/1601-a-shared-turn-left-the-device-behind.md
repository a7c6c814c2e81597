Status: fixed

Found by: a model, by reading.

# 1601: A shared turn could leave a device behind its own log

**Cause.** `Together` wrote each payment at once, from a copy of the state that it took back only if the work returned. After a panic, which the wallet survives, the next receipt had a number that was used. Its second try could also report a plain failure for a payment that was saved, or repeat one that had no name.

**Fix.** A turn writes one record at its end, and always takes the state back. It says `maybe_saved` when that is so, and refuses a payment with no name.

**Test.** The four in `device/together_test.go`, each of which failed before.
