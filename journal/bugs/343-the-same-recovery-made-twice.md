Status: open

# 343: An order from lost blocks stays good if the same recovery is made twice, and the time is held back

**How it shows.** In a test of the ledger: a loss is accepted, Ada's account is opened, and the stewards give an order for it. Every node goes back to before that recovery, and the *same* order to recover is carried out again.
The ledger's time first moves by an hour, which is short of the order's date, and only then catches up. Bo's account gets Ada's number, and her order replaces his recovery key.
By our reading, liars can hold the time back like that while some honest clocks have not been heard, and a clock that dated the order ahead does the same. So could a creeping start, if the second recovery ends within ten minutes of the last block that was kept. None of these was tried with running nodes.
The runbook counts a lost handover as a disaster that no recovery mends. The first device that shows a certificate of the lost blocks stops the nodes, and the loss that must then be accepted voids the order.

**Cause.** The two histories are the same up to and including the handover, so the epoch has the same id in both ([181](181-a-lost-epochs-order-and-a-slow-start.md)). To the ledger this is a rollback that nobody has declared.

**What holds.** An order that is dated after the handover and before the ledger resumed is void ([180](180-an-order-from-a-lost-epoch.md), [183](183-honest-nodes-resume-in-two-steps.md)). So is a draft that was made in that time with no network ([345](345-an-offline-draft-and-the-same-recovery.md)).
A direct order that has the handover's own time is void, once the ledger has resumed, if it names an account that was opened after the handover ([348](348-a-direct-order-and-the-same-recovery.md), [349](349-an-account-opened-just-before-resuming.md)). If it names older accounts alone, it stays good for its day, as it would have in the history that was lost.

**What was weighed, and not built.** Nodes could add something random to the block that they offer. But the first handover verifies for ever, and nodes that have forgotten it follow whoever shows it, so the liars that this bug needs could bring it back.
Nor can nodes refuse an order to recover that they have carried out, since all that they knew of it has gone back too.
Two things are left to try. An order that was drafted with a network could rest on the opening of the account that it names. A trial of that, with a mark for each account opened after a loss, passed this bug's test and the ledger's other quick tests of losses.
It was not adopted or tested further: by our reading it only narrows the bug, since Bo's account can be opened while the time is still held back.
The other is to have an order name a hash of the accounts that its drafter knew. Every outcome would have to carry that, and it would not cover a draft that was made with no network.

**Test.** `TestAnOrderIsVoidIfItsRecoveryIsMadeAgainAndTheTimeIsHeldBack`, expected to fail.

**Second reader.** This page said that no rule could refuse a lost draft that was made with no network. One can, and that part is now 345. A later reading found a case that needs no time held back, which is 348.
