Status: fixed

Found by: the lab's market, seed 880414.

# 342: The lab's market takes the dating of a grant for a renewal

**How it showed.** `tallyline-lab market --seed 880414` once broke `receipts_settle`: a drowned device's grant got a later expiry "with nothing but hand-ins".

**Cause.** We replayed the archive. The device's last sync was in block 45, a handover, and block 46 had the same time. The ledger starts a grant's lifetime at the next block with a later time, here 47, as the rules of money say.
The check took any reading above the sync's height for final.

**Fix.** It lets the expiry move only if the earlier reading was made at the very time of the grant. The escrow still may not grow.

**Tests.** `TestOnlyAnUndatedGrantsExpiryMayMove` gives the judge such a pair of readings, and two that it must still refuse.

**Cost.** None.

**Second reader.** Read only. The excuse needs a grant that was made at the very time of the earlier reading, which is just when the ledger has yet to date it.

**Narrowed since.** Such a grant's expiry could move by any amount, either way. Now its start must move forward, past no time at which any account was read, and its expiry just as far. The test has six more cases.

**Second reader.** The narrowing was read too. It excuses only part of what was excused before, and the three earlier cases keep their verdicts.
