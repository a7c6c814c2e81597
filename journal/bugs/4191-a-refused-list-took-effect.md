Status: fixed

Found by: a tester, at e5629717.

# 4191: A list of limits that was shown as refused takes effect afterwards

**How it showed.** One of 10,001 proposed limits was set by another order. The approval failed with `superseded`, and the inbox showed `refused`. One steward then saved and submitted the proposal, and 10,000 limits rose.

**Cause.** The approver's signature went on every part before the program learned that one was void, and the ledger voids only that part.

**Fix.** The approver first asks the ledger, and signs nothing if a part is void. If a part is refused later, the approver's signature is withdrawn from the rest. A proposal is `refused` only when no part that is still good has any signature ([4422](4422-a-refused-list-kept-a-signature.md)), and until then it is `stopped`. `order submit` refuses a list that the inbox shows as refused, and otherwise puts every part to the ledger. Each error names the accounts or members whose parts stand. See [the design](../asking-the-ledger-about-orders.md).

**Tests.** `TestNoPartOfARefusedListTakesEffectAfterwards`, `TestAListIsNotCalledRefusedWhileAPartHasItsSignatures` and `TestAFileInPartsLeavesNoPartUndecided`.

**Cost.** There is a new state, `stopped`. `order submit` needs `--key` for a list of over 10,000 limits. The ledger still takes each part alone, so enough stewards can sign one part of a refused list afresh, cut it out of the file and submit it, as they could give a new order.
