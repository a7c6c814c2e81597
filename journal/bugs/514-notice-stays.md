Status: fixed

Found by: the review of 13a9591.

# 514: A notice could not be dismissed

**How it showed.** *Got it* did nothing for a forgery that was numbered above 2^53.

**Cause.** The notice went to the page and back as JSON, and JavaScript rounded the number.

**Fix.** The page hands back text that it does not read.

**Tests.**

- `TestLong_BadNewsOfAnyReceiptCanBeDismissed`

**Cost.** None.

The review's test slept for 3 s. It now waits for the notice to go.

**Second reader.** With the page reading the number again, the test failed for the stated reason. The changed test demands the same as the review's.
