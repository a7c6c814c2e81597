Status: fixed

Found by: a model, as second reader of the fix of 303.

# 380: An order from before an accepted loss falls on another member

**How it showed.** In a test of the ledger, a lost block had opened account 2 for Ada, and the stewards had ordered her a new recovery key. After the loss, account 2 was opened for Bo. The order was delivered, and Ada's key had Bo's account.

**Cause.** A loss takes away what lost blocks had decided and refused, and their accounts' numbers are given again. The orders stayed good, so a node could also choose which of them to bring back.

**Fix.** An accepted loss supersedes every order that names an earlier epoch. The inbox shows waiting proposals as refused, and an import is drafted again with its keys.

**Test.** `TestAnOrderFromBeforeAnAcceptedLossDoesNotTakeAnotherMembersAccount`, seen to fail first. The simulation's two orders that named no block now name the last accepted loss, if there was one.

**Cost.** After a loss, every draft and proposal must be made again.

**Second reader.** The test failed with the fix taken out. An order from a lost *handover's* epoch still got through: see [180](180-an-order-from-a-lost-epoch.md). The simulation's two orders keep their number, timing and demands.
