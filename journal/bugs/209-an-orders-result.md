Status: fixed

Found by: the review of 13a9591.

# 209: one steward keeps the others from learning an order's result

**How it showed.** The stewards sent an order again, having lost its answer. One of them kept sending expired proposals, and the order was refused as `busy` for a minute.

**Cause.** All of the stewards' orders that can change nothing shared one allowance. One for each signer would not do, since she can replay what they all signed.

**Fix.** Beyond the allowance, an order that has been answered and has not expired waits for a turn, and is not refused. Signers share the turns, all members as one,
and then the networks that a signer's orders come from. That covers a member's orders too.

**Tests.** `TestLong_OneStewardCannotKeepTheOthersFromLearningAnOrdersResult`, `TestLong_ReplayingOneOfTheStewardsOrdersDoesNotHideTheResultOfAnother`.

**Cost.** Replays can put 20 more commands or 250 KB a second through each node. They are not archived. An attacker with many connections at the stewards' own address,
or with many networks, can still make a repeat wait out its 15 s. An order that had expired could still be refused as `busy`, until [672](672-a-crowd-in-the-line-hides-a-lost-answer.md).

**Second reader.** Both tests failed with the waiting taken out. The line was only read, and nothing was found beyond the limits above.
