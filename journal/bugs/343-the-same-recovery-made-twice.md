Status: fixed

Found by: the model that wrote the fix of 181 and 182.

# 343: An order from lost blocks stays good if the same recovery is made twice, and the time is held back

**How it showed.** In a test of the ledger: a loss is accepted, Ada's account is opened, and the stewards give an order for it. Every node goes back to before that recovery, and the *same* order to recover is carried out again.
The ledger's time first moves by an hour, which is short of the order's date, and only then catches up. Bo's account gets Ada's number, and her order replaces his recovery key. It was not tried with running nodes.

The bug was wider than this page said. It needed no loss to be accepted, and no recovery: if all the nodes went back to snapshots and ran on, the same happened. A member's own order could fall on another of her devices in that way.

**Cause.** An order named accounts and devices by number, and its block by a place that both histories can reach. To the ledger this is a rollback that nobody has declared, so no rule about losses could cover it.

**Fix.** One rule, for every order in every epoch: it is good only for the numbers that its drafter could have meant. Each outcome has a *roll*, a hash that changes in every block that gives out a number, and the ledger keeps them all.
An order repeats the roll of the block that it names. It is superseded if the ledger had another at that height, or if it names an account or a device that was added later.
The block that resumes the ledger after a loss changes the roll too. So the rules of [180](180-an-order-from-a-lost-epoch.md), [348](348-a-direct-order-and-the-same-recovery.md) and [349](349-an-account-opened-just-before-resuming.md) are deleted, and their tests pass. No clock comes into it.

A drafter with no network knows no recent roll. Its draft says so, and is good for the numbers that were given out by its date. That rests on clocks, and must: see [710](710-an-offline-draft-and-a-wrong-clock.md).
The epoch's id ([181](181-a-lost-epochs-order-and-a-slow-start.md)) and the rule of [345](345-an-offline-draft-and-the-same-recovery.md) stay for such drafts.

If nodes go back to a block with the order's own roll, and no loss is accepted, the order is still good. Its numbers then mean what they meant, and it is as one that was held back until now.

A roll of 16 bytes was tried first, and took the worst receipt to 1,208 bytes, past its limit of 1,200. One of 8 still took a receipt's text one past its limit. So those 8 come out of the link, whose collisions now take 2^96 tries and not 2^128.
Two histories cannot be prepared to share a roll, since the second has times that honest nodes have yet to give. So a liar would have to hit a given 64-bit value while a block is due.

**What was weighed.** None of these was built.

| Idea | Why not |
|---|---|
| Name a hash of the account's opening or key | It takes a read, and so a key. Stewards whose keys are all offline could draft nothing. |
| Name the block's own hash | Nodes would keep one for each block of a draft's life: six million on ordinary days, and more at a liar's pleasure. |
| Never give a number twice | Nodes that have gone back cannot know what they gave. |
| Put something random in the recovery | The first handover verifies for ever, so liars can bring it back. |

**Tests.** `TestAnOrderIsVoidIfItsRecoveryIsMadeAgainAndTheTimeIsHeldBack`, which was expected to fail. `TestAnOrderFromLostBlocksDoesNotFallOnWhoeverHasItsNumbersNow`, `TestAnOrderIsVoidForANumberThatWasGivenOutAfterItsBlock`,
`TestAnOrderIsVoidForANumberThatWasGivenOutEarlierInTheSameBlock`, `TestAnOrderFromALostRecoveryIsVoidThoughItNamesOnlyOlderAccounts` and `TestADraftWithNoNetworkIsVoidForANumberThatWasGivenOutAfterItsDate`. All fail without the ledger's check.
The drafts with no network in the ledger's older tests now say that they are such. They demand what they did.

**Cost.** Formats changed: an outcome is as long as it was, but its link has 24 bytes and not 32. An archived block is 8 bytes longer. An order is 9 bytes longer, and its file has `seen.roll` and `offline`. A node keeps 32 bytes for each block that gave out a number: 38 MB if each of 1.2 million were given in a block of its own.
An order for an account or a device that is newer than the block which its drafter was shown is superseded. A direct command signs again by itself, and a file must be drafted again. So must one that was made with no network, by a clock that is behind the account's opening.

**Second reader.** Without the ledger's check ten tests failed. Replay, checkpoints and each place that drafts an order were read, and the ledger's tests passed under the race detector. By reading, a member adds a roll only with a device, so no faster than the devices' own table grows.
A signer was not shown the new fields: [810](810-a-signer-is-not-shown-the-roll.md). The changed tests demand what they did, but the roll had come to hide two older rules. `TestAnOrderFromALostRecoveryDoesNotTakeAnotherMembersAccount` again fails without the epoch's id,
and `TestADraftFromALostRecoveryIsVoidIfTheTimeCreepsBeforeItLeaps` is new, and fails without the rule of [183](183-honest-nodes-resume-in-two-steps.md). A direct command that was left waiting through a loss signed again for the same number: [862](862-a-direct-order-is-signed-again-after-a-loss.md). See also [860](860-a-draft-is-void-from-the-start.md) and [861](861-a-lost-certificate-with-the-same-block.md).
A third reader saw those two tests fail without their rules, and the test of a changed roll without its check. The older test demands what it did.
