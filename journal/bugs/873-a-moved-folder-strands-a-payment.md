Status: fixed

Found by: the model that attacked the fix of 905, at 595eb454.

# 873: A phone that was moved or replaced after a loss could never pay what it had paid from a lost grant

**How it showed.** Its syncs failed with `ahead`, `device honour` was refused, and the shop had 0.00.

**Cause.** Both end with the device reported lost, so this is [907](907-reported-lost-after-a-loss.md).

**Fix.** That of 907: the stewards honour the payment. A folder that was moved must be retired first.

**Tests.** `TestWhatALostPhonePaidFromALostGrantCanBeHonouredWithinTheLimit`.

**Cost.** It takes an order of the stewards, which the message for `ahead` does not say.

**Tester.** Since the fix of 907, the shop can be paid its 70.00 in all three variants (the folder moved and retired, moved and synced and retired, or the device replaced), 2 of 2 each on the real programs. It does not happen by itself: once the device is retired or replaced its sync still fails with `ahead`, so the till hands in, the member runs `tallyline device honour DEVICE:1 70` with the recovery key, and the old folder's next sync then has it confirmed (in 907's case the till's next hand-in did that). The controls were paid with no honour: a folder that stays, one sync before the move, and a recovery that loses nothing. The `ahead` message still says only to sync and have the credit, and does not name the honour; this way on rests on the rule behind bugs 992 and 993, so it needs running again if that changes.
