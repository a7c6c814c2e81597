Status: fixed

Found by: a model that reviewed the design.

# 2013: The service pays for what its OpenAPI file forbids

**How it showed.** A refund with `"amount": null` paid back everything. `{"amount":1,"AMOUNT":500}` paid 5.00.

**Cause.** Go's JSON decoder takes `null` for a missing key, ignores the case of keys, and keeps the last of two. Only the tests read the OpenAPI file, and only for answers.

**Fix.** The service holds each body and query to that file before it decodes them, and its own checks of ranges are gone. It also refuses a key that comes twice, which a schema cannot see.

**Cost.** The validator adds about 5 ms to the start of every `tallyline` command (`GODEBUG=inittrace=1`). A program that sent `null` for a key must leave the key out.

**Test.** `TestTheServiceRefusesBadCallsAndPaysNothing`.
