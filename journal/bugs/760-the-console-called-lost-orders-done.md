Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 760: after an accepted loss the console said "Carried out" of orders that were lost

**How it showed.** A steward paid a shop, invited a member and imported two more, and all that was lost in an accepted loss. Her browser still showed each as carried out, offered the dead invitations, and led back to the old page when she chose the import's file again. It showed in three runs of three.

**Cause.** For an order that the inbox lacks, the console believed its own note that it was done, and left out the warning of a loss.

**Fix.** Such an order, if it was drafted before an accepted loss, is shown as *May have been lost*, with what to check, and with no numbers or invitations. An import's file can then be given again. It keeps its recovery keys, so what survived is not opened twice.

**Tests.** `TestAnOrderThatAnAcceptedLossTookIsNotShownAsDoneAndItsImportCanBeGivenAgain`.

**Cost.** The doubt also falls on orders that survived, if they have left the inbox or were the clerk's. For a single invitation of the clerk's, a steward must then send another.

**Tester.** In Chromium, on seven real nodes that were put back to a snapshot, a lost pay-out and a lost invitation showed as *May have been lost*, and a lost import's file led to a new order. Given again, the clerk's lost import opened its accounts once, and one that had survived opened nothing and gave the same invitations. Its test fails without the fix, for the stated reason.
The fix brought back the harm of 764: the clerk sees a steward's surviving import as doubted, and can erase its invitations with no warning (bug 767). The page's cost leaves that out.
