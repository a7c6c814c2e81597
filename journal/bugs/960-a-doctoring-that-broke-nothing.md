Status: fixed

Found by: the outside check, seed 8600002.

# 960: The check from outside missed a doctoring that broke nothing

**How it showed.** Seed 8600002, on bf5a946, broke no promise, but ended with status 2: `MISSED: syncs confirmed below what was known before (never_reversed)`.

**The cause** was in the check. A sync must be confirmed above the height that was known when it was signed. The doctoring raised that height by one in every sync, which is a breach only if some sync was confirmed in the very next block.
In the part of this record that is doctored, none of the 2,700 confirmations was: the nearest seven came two blocks later. So the doctored record was still a right one, and the checker was right to pass it.

**The fix.** The heights are raised by the least amount that makes one sync a breach. Where the old doctoring made a breach, that is still one. What is demanded of the system is unchanged.
The kept record was judged again, with no new run: every promise held, and all 76 doctorings that applied were caught.

**The test.** `TestADoctoredSyncIsAlwaysABreach`, which fails if the heights are raised by one.

**Cost.** None to the system.

**Second reader.** By reading, the new amount is one wherever the old doctoring made a breach, so the checker is tried as hard as before. Its self-test passes.
