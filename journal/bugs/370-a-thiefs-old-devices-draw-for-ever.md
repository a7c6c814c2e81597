Status: fixed

Found by: a model, as second reader of the fix of 309.

# 370: A thief's old devices draw on the account for ever

**How it showed.** A second reader of [309](309-retired-key-draws-what-it-gave-back.md) took a recovery key, and passed the account's 10.00 of credit through twenty devices in turn. Each gave its grant back as a known copy, or had a spend honoured.
The stewards then replaced the key. 400 days later the twenty took 200.00 of the member's income, and no order could have stopped them.

**Cause.** What is honoured was meant to be like a hold. But holds add up to no more than the account's credit, and this frees the credit to be honoured again. Nothing ended it.

**Fix.** It lapses on all the account's devices when the recovery key's quotas are reset: by the stewards, by an invitation, or the first time that the key replaces itself. Not every time, or a cheat could undo each of the stewards' orders to honour.

**Tests.** `TestAThiefsOldDevicesDrawNothingOnceTheRecoveryKeyIsReplaced`.

**Cost.** A true payee of a retired copy who has not synced by then waits until it is honoured again.

**Second reader.** Without the fix its test fails, with 200.00 drawn. Read, and not run: a thief's devices that are still in use can be honoured anew after the key is replaced, so report them lost first, or have the stewards replace it again.
