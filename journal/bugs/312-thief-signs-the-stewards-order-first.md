Status: fixed

Found by: the review of 13a9591.

# 312: A thief signs the stewards' replacement of the key first

**How it showed.** A thief who had the recovery key used up its quota of orders, and then signed the stewards' proposed replacement. The stewards' own copy only repeated that answer, so the new key could give no order for 30 days.

**Cause.** An order was remembered by its id, whoever had signed it, but it does more in the stewards' name.

**Fix.** The stewards' copy is judged afresh if a single key came first, and was refused or replaced the recovery key. Such an answer does not close the proposal in the inbox either.

**Tests.** `TestAThiefWhoSignsTheStewardsOrderFirstDoesNotUseItUp`, which fails with the fix taken out. It is the review's test, with a second case in which the thief's copy is refused.

**Cost.** None that we know of.

**Second reader.** Its test failed with the fix taken out. It still holds after the fix of [331](331-held-replacement-of-a-recovery-key.md), which had to let the stewards' copy pass when the key is already theirs.
