Status: fixed

Found by: a model, as second reader of the fix of 670.

# 672: On a slow committee, a crowd in the line keeps a lost answer back

**How it showed.** In a test of one node's admission, each order took 2 s to be confirmed, and 40 callers sent copies of an answered order, padded with signatures. The stewards' own copy got `busy` after 15 s.
Without the wait that [670](670-copies-of-an-answered-order-fill-blocks.md) added, it got in within a second. With 16 callers it took up to 13.5 s, and with orders confirmed in 0.3 s and 40 callers, 6.5 s.

**Cause.** A turn in the line now lasts until there is room, so each heavy copy ahead costs a confirmation's time. The callers must be in as many networks, or share the sender's address: nothing else tells their copies from hers.

**Fix.** No copy waits in the line for a place of its own any more. Where the node has no room for an order that is remembered or has expired, it puts a [recall](../../docs/protocol.md#recall) into a block:
a command of some 50 to 100 bytes, with no signature, that asks the ledger for that order's answer. All copies share it, however they are padded, and a long order's weighs no more than a short one's.
The answer is an ordinary confirmation. The client believes it if it names a recall that the client derives from its own order.

The three sums of 670 and [671](671-copies-of-many-accounts-orders-fill-blocks.md) are now one: all orders that are sent again may weigh a 32nd of a block, and one order more. The line no longer counts bytes, or turns expired orders away.

**Tests.** `TestACrowdOfCopiesDoesNotKeepALostAnswerBack`, unchanged, and `TestNoKindOfCrowdKeepsALostAnswerBack`, in `internal/node/admission`; `TestALostAnswerIsGivenByARecall`, in `internal/node`;
`TestARecallGetsTheAnswerThatItsOrderWould` and `TestTheStewardsDoNotBelieveTheRecallOfAMembersCopyOrOfAnotherOrder`, in `internal/ledger`.
The tests of 670 and 671 now add up the weight of what the node sequences, and not of what the caller sent, since the two can differ. Their limits are the same.
`TestLong_OneStewardCannotKeepTheOthersFromLearningAnOrdersResult` began by waiting for an expired order to get `busy`, which no longer comes; a recall now shows as well that its share is used up.
`TestFrozenArchiveHasEveryKindOfCommandOrderEntryAndPosting` asks for no recall, since none can be archived.
The check from outside now accepts a result that names a recall of the order which it sent.

**Cost.** A new kind of command, which is never archived, and clients must know its ids. The line is still finite: 200 turns a second, or 256 for each confirmation.
By arithmetic, with confirmations of 2 s it takes some 1,900 callers, each with a different order of the same signer's, to make a sender wait out 15 s; before, it took 8 callers and one long order.
A `recover` that was refused is not remembered, and so has no recall; beyond its allowance it gets `busy`.

**What we did not build.** Stripping the padding would leave the stewards' long orders as heavy as before. Keeping the first confirmation would not help a sender whose order a liar had sent first, with other signatures.
A node's bare word on the answer would not be a confirmation.

**Second reader.** Three things were found and fixed: [820](820-a-recall-from-before-the-stewards-took-office.md), [821](821-disguised-copies-take-the-stewards-turns.md) and [822](822-a-recall-inherits-a-strangers-wait.md).
By reading, no code that takes commands from a block, a peer or a caller fails on a recall; a recovery refuses an offered block that has one; and a handover sends a recall's callers to the next committee.
The changed tests are as strict as before. The check from outside now derives both recalls, and believes them by the protocol's rules alone: see `TestOnlyAnOrdersOwnRecallIsBelieved`, in `checks`.
