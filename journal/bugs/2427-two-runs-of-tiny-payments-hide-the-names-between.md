Status: fixed

Found by: a model, by reading.

# 2427: Two runs of tiny payments hide the names of all the small payees between them

**How it showed.** An account went over its allowance of small payments twice. Its statement then lacked the name of everyone to whom it had paid less than 1.00 in between, however long that was.

**Cause.** The ledger kept one span of heights in which an account had made too many.

**Fix.** It keeps three, and makes room by joining the two that are closest. This changes only version 3 of the rules.

**Cost.** Each account takes 32 more bytes of a node's memory. A record of a fixed size cannot keep every occasion apart, so an account that goes over on a fourth gives up the small payees' names between the closest two.

**Test.** `TestTooManyTinyPaymentsTakeNoNameFromThoseSinceTheLastTime`.
