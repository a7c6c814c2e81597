Status: fixed

Found by: a run of 20,000 new stories at 1a0a85fb, of which 9949008 and 9940672 failed.

# 252: The stories' model demanded a payment from a grant that a certified time had ended

**How it showed.** As `never_blocked`. In 9949008 a phone's clock is three days slow, and it wins a grant from a block whose time is three days old. Twelve days later it is shown a receipt, and can then pay nothing. 9940672 is the same, with a clock at 1970 and a block that is 15 days old.

**Cause.** The fault is the model's. Both of the phone's dates for its grant are early, so by the receipt's certified time the grant is over 14 days old, and the ledger too has it expired.
In 9949008 the phone has read just what it would with a right clock and a fresh block, had its clock then stood still for three days. It must refuse then ([411](411-certified-times-ignored.md)), so no device can do both.

A real committee gives no such grant: it puts no command in a block whose time is over a minute old (`TestNoCommandIsProposedInABlockDatedBeforeAnOutage`, `TestALiarCannotHaveCommandsJudgedByTheTimeBeforeAnOutage`).
The stories' committee does, which we keep, since it is the harder case.

**Fix.** The model notes the latest certified time in the receipts that a phone was shown. A phone whose clock was slow at its request need not pay once that time is a lifetime past the later of its two dates. The device did not change.

**Test.** `TestAReceiptMayEndAGrantWhoseDatesAreBothEarly` plays both stories, and fails without the change.

**Tests whose demands changed.** `TestEveryPromiseHoldsThroughWholeStories` no longer demands a payment in that one case, which needs a slow clock, a stale block and such a receipt together.

**Cost.** None.

**Tester.** The model was wrong, and the device is right. In story 9949008 the receipt's certified time is 22 hours past the expiry that the committee itself gave the grant, and a story's phone has no uptime, so it cannot tell its 12 true days from 15 with a clock that stood still, when it must refuse. By reading, the new excuse holds only once a certified time is within a minute of the ledger's expiry, or past it; the grant falls short of its lifetime only because the stories' committee dates it by a stale block.
The change is as strict elsewhere: with a planted bug that lets a certified time end a grant a week early, the old and the new model failed the same 26 of 600 stories, and 1,500 new stories passed without once needing the excuse. Both stories fail as `never_blocked` without the change. A second planted bug, which dates a grant by the ledger alone, got past 200 stories under both models.
