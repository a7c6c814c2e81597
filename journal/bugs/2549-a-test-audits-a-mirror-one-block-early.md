Status: fixed

Found by: a run of CI.

# 2549: A test audited a mirror one block early

**How it showed.** In `TestLong_TheLedgerComesBackFromOneMirrorAfterAllSevenDisksAreLostUnderLoad`, the shop had all 320 payments, and the mirror's audit counted 316.

**Cause, by reading.** The test waited for node 0 to apply every spend, and then for the mirror to reach that node's certified height, which can be a block lower.

**Fix.** It first waits for the mirror to reach each payer's last confirmation. The assertions are the same. That change has had no second reader.
