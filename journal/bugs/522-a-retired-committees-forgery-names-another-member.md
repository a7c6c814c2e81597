Status: fixed

Found by: a model, as second reader of the fix of 521, by reading; a model that held the documents' promises against the code then showed it.

# 522: A grant forged with a retired committee's keys got another member named for a fork

**How it showed.** Mallory had five keys of a retired committee. She signed a fork with her own device, and with those keys a grant for that device which named Tom's account.
Once the till had handed it in, the wallet listed it under Tom's name, refused as a fork. Tom was not charged. It did so whether or not the till had heard of the handover, or took the grant for expired.

**Cause.** The fix of [521](521-cheat-names-another-member.md) calls a refused receipt forged only if its grant does not verify, and this one does. The refusal replaced `receipt_expired`, which was all that marked the account as unproven.

**Fix.** A refused receipt keeps its payer's name only if the device could check its grant when it was shown, and that grant's committee is still in office when it is refused. Otherwise it is `Anonymous`:
the wallet shows no name or nickname, its notice and its message give no account, and a bill in parts does not believe its reference. The reason for the refusal is kept.
A receipt that is paid from another account than its grant says loses the name too.

**Tests.** `TestARetiredCommitteesKeysCannotHaveAnotherMemberNamedForAFork`, which now has three cases and also looks at the notice and the message. `TestAPaymentThatIsPaidDoesNotKeepTheNameInAForgedGrant`.

**Cost.** A real cheat is not named to the payee if a handover came between her grant and the refusal, or if her receipt was pending as expired or unchecked. The stewards find her by the device's number.
Until it settles, a receipt that is called good still shows the name in its grant, as [SECURITY.md](../../SECURITY.md#what-is-taken-on-trust) says of retired committees.

**Second reader.** With `provesPayer` always true, its test fails. It holds at a till that is lost (`TestALostTillNamesNobodyForARetiredCommitteesGrant`). It left a true cheat unnamed if her receipt had stretches: [392](392-a-long-receipts-cheat-is-not-named.md).
