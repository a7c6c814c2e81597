Status: fixed

Found by: a tester of the fix of 4330, which opened one of its two ways.

# 4254: After a lone handover was finished, the next recovery needed no accepted loss

**How it showed.** Three disks were lost, and two liars showed a change of committee that had never been decided. The stewards followed the runbook: they accepted the loss, had the new nodes frozen, and started again. The second draft said "keeping every confirmation". A newcomer then got a lost member's number, and money that was paid to it.

**Cause.** The nodes made sure that a second recovery was needed, and not that it accepted the loss. The empty nodes had left, and the new ones were intact, since they had signed nothing. Our test gave `--accept-loss` to its second draft unasked. With two nodes replaced, e5629717 hid the loss too, with no refusal at all.

**Fix.** A node that helps to finish such a handover no longer counts as intact, until it has voted again. That is an old node when it endorses the order, and a frozen new one when it lets itself be counted. The second draft then gets `too_few_archives`. The runbook and the command also say to accept the loss again. We considered taking the remedy of 4330 out, but that would have left the older way open.

**Cost.** If that order is then given up, and a lost disk comes back, those nodes still count as not intact. An old node that stays, and is so slow that the handover is finished before it has judged the order, keeps its mark. That was found by reading, and the runbook's sentence covers it.

**Test.** `TestLong_AnAcceptedLossFinishesAHandoverThatOneArchiveHoldsOnceItsNewNodesAreFrozen` in `internal/node` now demands that refusal. The tester's script passes with two nodes replaced, and with three. The simulation's stewards accept the loss again when they are told to.
