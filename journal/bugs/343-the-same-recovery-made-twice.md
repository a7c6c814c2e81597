Status: open

# 343: An order from lost blocks stays good if the same recovery is made twice

**How it shows.** In a test of the ledger: a loss is accepted, Ada's account is opened, and the stewards draft an order for it with no network. Every node goes back to before that recovery, and the *same* order to recover is carried out again.
Bo's account gets Ada's number, and her order replaces his recovery key. By our reading, a liar that kept the first recovery's handover could bring this about under a new order too. It was not tried with running nodes.
The runbook counts a lost handover as a disaster that no recovery mends. The first device that shows a certificate of the lost blocks stops the nodes, and the loss that must then be accepted voids the order.

**Cause.** The two histories are the same up to and including the handover, so the epoch has the same id in both ([181](181-a-lost-epochs-order-and-a-slow-start.md)). To the ledger this is a rollback that nobody has declared.

**What holds.** An order that names a later block than the handover is caught by the marks of [180](180-an-order-from-a-lost-epoch.md) and [183](183-honest-nodes-resume-in-two-steps.md), unless the time is held back as it resumes.

**Why no rule about orders can fix the rest.** A drafter with no network knows only the handovers and the account's number. Both are the same in the two histories, so the lost draft for Ada is just what an honest draft for Bo would be.
The ledger could refuse both only by ending such drafts for every account that was opened since the last handover.
Nodes could add something random to the block that they offer, but the first handover verifies for ever, and nodes that have forgotten it follow whoever shows it. We built neither.

**Test.** `TestADraftFromALostRecoveryIsVoidIfThatVeryRecoveryIsMadeAgain`, expected to fail.
