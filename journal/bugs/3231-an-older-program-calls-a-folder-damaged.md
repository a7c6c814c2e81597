Status: fixed

Found by: a review, with the programs of two builds. No release had it.

# 3231: Release 3.0.0 called a folder damaged once a newer build had changed a standing order

**How it showed.** A new `tallyline` added an order. Release 3.0.0, as a service or a scheduled job may still run, then failed on that folder with `corrupt_log`, and advised reporting the device lost.

**Cause.** An order's part of the record had grown, under the same kind and the same version of the format.

**Fix.** Orders are written as a new kind of part, so that release fails with `newer_version`. Both kinds are read.

**Test.** `TestAStandingOrderIsKeptInAPartThatTheThirdReleaseKnowsToBeNewer`, in `device`.
