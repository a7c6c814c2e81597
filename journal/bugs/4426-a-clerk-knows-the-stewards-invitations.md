Status: open

Found by: a tester, at 0442c302. It is older than this round, and the fix of [bug 4190](4190-a-repeated-order-kept-its-secret.md) missed it.

# 4426: A clerk who has run a proposed import can use its invitations after leaving

**How it shows.** A steward proposes an import with `--invite`, and the clerk runs it in the same folder. `order approve` opens the accounts. Their invitations are the stewards', so dismissing the clerk does not void them, and the clerk can accept any that its member has not. Under version 4 the approval may come after the dismissal too, and so may that of a proposed `account open`.

**Cause.** Only the folder records the clerk. Neither the approver nor the ledger can see that.

**What would fix it.** Dismissing the clerk could void every open invitation, but that would end up to 300,000 that the clerk never saw. An order could name the clerk who has seen it, but this clerk comes after the drafting. Refusing the clerk's run would not take back what the clerk can read. None of these was built.

**Until then.** Keep the stewards' folders from the clerk. If the clerk has had one, withdraw its proposal, or use `account invite` for each member who has not joined.

**Tests.** `TestLong_AnImportThatIsApprovedBeforeItsClerkLeavesGivesTheClerkNoAccount` and `TestLong_UnderVersion4AnImportThatIsApprovedAfterItsClerkHasLeftGivesTheClerkNoAccount`, in `e2e`, are expected to fail.
