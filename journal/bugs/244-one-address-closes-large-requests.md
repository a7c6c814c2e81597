Status: fixed

Found by: not recorded. It showed in a test of the door, and was fixed with 243.

# 244: An attacker at one address has other networks' large requests closed

**How it showed.** In a test of the door on virtual time, an attacker at one address filled the memory with uploads that neither stalled nor borrowed. An honest request of 256 KiB from another network was closed before it had all arrived.
Large orders and accusations, and long answers, borrow in the same way. SECURITY.md says that such an attacker holds back only its own carrier's devices.

**Cause.** A borrower went first, however little was borrowed. With uploads of up to 64 KiB, that came with the fix of [242](242-stalled-uploads-close-a-slow-sync.md).
With longer ones it was older: a crowded network gave way only when a quiet one asked for memory, so the attacker had only to ask itself.

**Fix.** While borrowers hold at most an eighth of the budget, a far more crowded network gives way before one that has not stalled.

**Tests.** `TestAnAttackerThatBorrowsNothingClosesNoLargeRequestFromAnotherNetwork`, which failed before in all six cases. `TestAFewThatHaveBorrowedAndStalledGoBeforeACrowdsSyncs` guards the other side.

**Cost.** When an honest crowd at one carrier fills the memory, others' large requests can keep up to 64 MiB of it.

**Second reader.** The test of the attacker fails with the new rule taken out. Reading found nothing more.
