Status: fixed

Found by: the model that attacked the fix of 902, at 37352486.

# 917: The runbook's remedy for `ends in another order` left the committee stopped

**How it showed.** Followed as written, with three nodes empty and four restored, it let the first order win, and four or five nodes then sat out. Nothing was lost. The story had halted before that remedy too.

**Cause.** The row left out the restored nodes. And a running node misses an order if the next follows within half a second.

**Fix.** The row now has every empty or restored node stopped, and given both orders. No code changed: the remedy was wrong.

**Tests.** `TestLong_AnOrderThatWasDecidedWinsOnceItsArchiveHasBeenCopied` takes those steps with a stopped node. On real nodes the finder's control, which gave both orders to all, two seconds apart, ended with the right balance.

**Cost.** None.

**Since then.** Those steps could also begin an epoch twice ([944](944-a-submitted-order-begins-its-epoch-twice.md)). Empty and restored nodes now sit out in spite of them, so the runbook has dropped them. Its remedy ends, as it did, with the stewards accepting the loss again, and that brings those nodes back.
