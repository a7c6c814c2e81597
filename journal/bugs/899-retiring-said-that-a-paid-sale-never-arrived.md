Status: fixed

Found by: the tester who attacked the fix of 876, at 4339ddbb.

# 899: Retiring paid a refused payment, and said that it had never arrived

**How it showed.** In the story of [876](876-a-refusal-outlives-a-loss.md), the member ran `device retire` in place of `sync`. That paid the shop 30.00, and printed "Not paid" for it.

**Cause.** Retiring asked about the payments that were in doubt before it handed them over, and not afterwards.

**Fix.** It asks afterwards too.

**Test.** `TestRetiringTakesBackTheRefusalOfAPaymentThatItHandsOver` fails without the fix. With the finder's script all three payments are now confirmed.

**Cost.** One more read, only if some payment is in doubt.
