Status: fixed

Found by: a tester, at e5629717.

# 4190: A removed steward takes an account with a key from before the removal

**How it showed.** A steward proposed an invitation, kept a copy and was removed. The others ran the same command with the office's file. The removed steward accepted, and spent the whole limit of 1,000.00. An import's folder did the same for every member in it, and so did a dismissed clerk's.

**Cause.** The ledger voids the orders and invitations that exist at a removal ([308](308-removed-stewards-invitation.md)). The programs answered `superseded` by drafting the order again with the same key, which made an invitation that was newer than the removal.

**Fix.** `steward.Custody` says who could have seen a kept secret: every steward since its order was drafted, and a clerk who has run the command. Once any of them has left, or a loss was accepted, a key file gets a new key, and an import a new secret for each part that the ledger has not carried out. Stewards do not take over the invitations of a clerk who is in office, since theirs would outlast the clerk. Under version 5 a change of the stewards voids the clerk's openings too. [The design](../secrets-and-office.md) lists every secret.

**Tests.** Four in `e2e/custody_test.go`, from `TestLong_AKeyThatARemovedStewardHasSeenNeverComesIntoUse`.

**Cost.** A key file that never came into use is replaced, so a copy that the member was given early is of no use. Renewing an import asks about each part, one block each. `plan.json` has two more fields, and an earlier release cannot finish an import whose secret was renewed halfway. The clerk's `FILE.order` has the clerk's signature.
