Status: fixed

Found by: a tester, at e5629717.

# 4244: `status` took a retired node for the new node's web address

**How it showed.** A new node's card kept its operator's web address, which still led to the retired node. `status` said that 7 of 7 answered, and `tallyline_web_up` was 1.

**Cause.** Any reply with a node's health counted, whoever gave it.

**Fix.** A node's health has its `key`. An address counts only if that is the card's, and the node has not retired. A node of an earlier release gives no key, and is judged by its state alone.

**Test.** `TestAWebAddressCountsOnlyIfItsOwnNodeAnswersThere`, in `internal/node/health`.
