Status: fixed

Found by: the tester who attacked the fix of 905, at 595eb454.

# 873: A phone that was moved or replaced after a loss could never pay what it had paid from a lost grant

**How it showed.** Its syncs failed with `ahead`, `device honour` was refused, and the shop had 0.00.

**Cause.** Both end with the device reported lost, so this is [907](907-reported-lost-after-a-loss.md).

**Fix.** That of 907: the stewards honour the payment. A folder that was moved must be retired first.

**Tests.** `TestWhatALostPhonePaidFromALostGrantCanBeHonouredWithinTheLimit`.

**Cost.** It takes an order of the stewards, which the message for `ahead` does not say.
