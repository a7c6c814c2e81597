Status: fixed

Found by: the review of 13a9591, with the fuzzer `FuzzLoad`.

# 418: A record whose grant is past its log panics the next payment

**How it showed.** `FuzzLoad` made a record with sound checksums, whose grant began at an entry that the log did not have. `Pay` panicked.

**Cause.** Opening checked that the confirmed entry was in the log, but not the grant's.

**Fix.** A grant must begin at an entry that the log still has, or the device is refused as damaged.

**Tests.** `TestARecordWhoseGrantIsOutsideItsLogIsRefused`. The fuzzer's input passed with the fix, but is not kept: the record's layout has changed since, so it would no longer reach the check.

**Cost.** None.

**Second reader.** Without the check, its test failed. `FuzzLoad` found nothing in 180,000 runs. By reading, trimming never drops a grant's entry, so no honest device is refused.
