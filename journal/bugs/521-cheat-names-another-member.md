Status: fixed

Found by: a model, as second reader of the fix of 512.

# 521: A cheat could have another member named for her cheating

**How it showed.** Mallory signed a fork with her own device, and wrapped it in a forged grant that named Tom's account and a committee that does not exist. The till handed it in, her device was barred,
and the wallet listed the payment under Tom's name, refused because "the payer's device signed another entry". A tail that no node could open did the same.

**Cause.** The fix of [512](512-forgery-under-a-name.md) goes by the reason for a refusal. The ledger's verdict on the device came before the check of the grant, which alone names the account.

**Fix.** A refused receipt whose grant still does not verify is refused as `forged`, whatever became of its device. When it is refused has not changed, so the cheat is still barred first.

**Tests.** `TestACheatCannotHaveAnotherMemberNamedForIt`.
`TestAGrantThatAMemberForgesForItsOwnKeyIsFoundOutWithSignal` expected `bad_tail` in one case. It now demands `forged`, and that the device is barred for `bad_tail`.

**Cost.** None.

**Second reader.** Without the fix both its tests fail, and the changed one is stricter than before. Read, and not run: a grant that a retired committee's own keys forged still verifies, so a fork under it would still be listed under the name in it. That has since been run, and fixed as [522](522-a-retired-committees-forgery-names-another-member.md).
