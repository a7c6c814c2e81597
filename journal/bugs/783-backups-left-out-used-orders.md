Status: fixed

Found by: the model that attacked the fixes of 777 to 779.

# 783: backups left out the record of used orders

**How it showed.** Three nodes were restored from backups that were made after a recovery, and given its order again. They took it, and answered a confirmed balance as 0: two runs of two.

**Cause.** The fix of [777](777-the-same-order-again.md) keeps `used-orders/` beside the key, and `backup` and `restore` did not copy it.

**Fix.** Both copy it, and only ever add to it. The runbook also says to carry it over from a folder that is moved aside.

**Tests.** `TestARestoredNodeKnowsTheOrdersThatItHadUsed`.

**Cost.** None. A backup from before the recovery still lacks it, which is [955](955-a-used-order-on-a-rebuilt-machine.md).

**Tester.** At 30191e66, on seven real nodes, the backups had `used-orders/`, all three restored nodes refused the used order, and no wrong balance was given. A restore into a folder that had kept only its `used-orders/` worked, and kept what was there. The test failed for its stated reason with the fix taken out, and no claim on the page was found untrue.
