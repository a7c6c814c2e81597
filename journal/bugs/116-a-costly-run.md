Status: fixed

Found by: the review of 13a9591.

# 116: One request from a peer cost minutes of CPU on a quiet ledger

**How it showed.** After 14 idle days, one request for a run of blocks took minutes, and held up the node's stopping.

**Cause.** A run was put together one certificate at a time, and each step read the volume's whole file of certificates. A quiet ledger has one for every other block.

**Fix.** Each step goes back as far again as the run has come, but not past the start of its volume. Without that limit, a step from a quiet stretch into a busy one could read thousands of full blocks.

**Test.** `TestOneRunOfAQuietLedgerReadsItsCertificatesOnlyAFewTimes`, in `internal/store`.

**Cost.** None.

**Second reader.** With the doubling taken out, the test fails. Nothing was found by reading.
