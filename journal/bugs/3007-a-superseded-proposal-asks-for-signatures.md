Status: fixed

Found by: a model that tested the product.

# 3007: The console asks for signatures on a superseded proposal

**How it showed.** Two proposals decided the same thing, and one was carried out. The other still asked for signatures, and was refused at the next.

**Cause.** The ledger checks a proposal only when it gains a signature.

**Fix.** Whoever reads the inbox applies the ledger's own table of settings to the orders that it shows as carried out. That needs no new rule, and adds 0.66 MB to the console's program of 10.7 MB, which now links the ledger. An order that bypassed the inbox leaves no note there, so a proposal that it supersedes still waits until the next signature.

**Tests.** `TestAProposalThatALaterOneHasSupersededWaitsNoLonger`.

**Later.** The ledger now says which proposals are void, and the console no longer links it: see [4193](4193-a-void-proposal-showed-as-waiting.md).
