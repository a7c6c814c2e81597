Status: open

# 522: A grant forged with a retired committee's keys gets another member named for a fork

**How it shows.** Mallory has five keys of a retired committee. She signs a fork with her own device, and with those keys a grant for that device which names Tom's account.
The till knows of the handover, and that all that committee's grants have expired, so it keeps the receipt as pending, with no name. Once it has handed it in, the wallet lists it under Tom's name, refused as a fork. Tom is not charged.

[SECURITY.md](../../SECURITY.md#what-is-taken-on-trust) takes retired committees on trust, but the harm that it owns to is to a device that has not heard of the handover.

**Cause.** The fix of [521](521-cheat-names-another-member.md) calls a refused receipt forged only if its grant does not verify, and this one does. The refusal replaces `receipt_expired`, which was all that marked the account as unproven.

**What is left to try.** No fix was tried. The device could keep that mark through a refusal, and so name nobody for a refused receipt of a retired committee. Or the committee could say whether the barred device belongs to the account that the receipt names.

**Tests.** `TestARetiredCommitteesKeysCannotHaveAnotherMemberNamedForAFork`, which is expected to fail.
