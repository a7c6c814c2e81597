Status: fixed

Found by: a tester, at 0442c302. It is older than this round, and the fix of [bug 4191](4191-a-refused-list-took-effect.md) mended only half of it.

# 4422: A refused list keeps its proposer's signature, and one more steward carries out a part

**How it showed.** One of 10,001 proposed limits was set by another order, and the inbox showed `refused`. A second steward saved the proposal, cut out its first part, signed and submitted it. 10,000 limits rose.

**Cause.** A proposal was `stopped` only if a good part had all its signatures. The proposer's still counted, and nothing told the proposer to withdraw.

**Fix.** It is `stopped` while any signature counts on a good part, and `refused` only once none does. `order submit` refuses the whole file in both states.

**Tests.** `TestOneStewardCannotCarryOutAPartOfAListThatIsCalledRefused`. Three older cases called a list refused while a signature counted. They now demand `stopped` until each signer has withdrawn, and the same limits as before.

**Cost.** The signers must withdraw, or let it expire. Enough other stewards can still sign a part afresh, as they could give a new order, and the inbox knows nothing of a signature that is only in a file.
