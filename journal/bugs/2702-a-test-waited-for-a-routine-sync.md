Status: fixed

Found by: the model that fixed bills, in a run on two crowded cores.

# 2702: A browser test waited for a routine sync with no signal

**How it showed.** `TestLong_APartIsAddedUpThoughTheStorageFailsNext` waited 90 s for one last sync to fail, before it began its fault.

**Cause.** On a starved machine, the test's cut network takes over 75 ms to drop a call. A routine sync takes that for a full node, and rests, as it should. With every drop delayed by 300 ms, the test failed in both languages.

**Fix.** That step now makes the sync that a member asks for, which does not rest. With the same delay, the test passes in both. Its fault and its assertions are the same.
