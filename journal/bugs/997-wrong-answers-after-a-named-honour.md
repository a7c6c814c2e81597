Status: fixed

Found by: the tester who attacked the fix of 994, at a8dc90d7.

# 997: After a named honour across a fork, the phone and the till were wrong about who was paid

**How it showed.** A phone paid a shop 40.00 and then a mill 30.00. A thief's payment was confirmed under the first number, the stewards honoured the second by its claim number, and the phone turned up.

- If the grant was from after the loss, the phone called the shop's payment confirmed, though the shop had nothing. The mill's till called its sale refused, though it was paid (2 of 2).
- If the phone turned up before the honour, it went on saying that the mill's payment never arrived, after it had (2 of 2). A member who believed that would pay twice.
- If it turned up afterwards, it said that the shop's account did not exist (3 of 3).

**Cause.** The attempt at [994](994-a-thief-vetoes-an-honour.md) let the ledger confirm entries from both sides of a fork, and take the head of the later one. A device takes a matching head as proof of its whole log, and devices and tills take the losing side of a fork as final.

**Fix.** That attempt is undone, so the ledger confirms one side of a fork only.

**Tests.** `TestAPhoneAndItsPayeesSayWhoWasPaidAfterAnHonourAcrossAFork` in `client`, with the three cases.

**Cost.** 994 is open again. The mill's sale is lost to the fork like the shop's, and both tills and the phone say so.

**What failed on the way.** Nothing else was built. A mend would have changed the ledger, the device and the till at once.
