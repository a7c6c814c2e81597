Status: fixed

Found by: a model, by reading.

# 2428: A sync that fails never lists the standing orders that it paid

**How it showed.** A sync paid the rent, and then could not print. No later sync had that payment in `standing_paid`. A `sync --wait` whose return failed left by the same way.

**Cause.** The list was only in the command's memory.

**Fix.** Before it pays, the command notes in the table what is due. Each sync lists those that have since been paid and not printed. A first fix noted them after paying, and a reviewer's kills then lost 13 of 60.

**Cost.** A sync that pays an order writes to the table twice more. One that is killed just after printing lists the same `seq` again.

**Tests.** `TestAStandingOrdersPaymentIsListedByTheFirstSyncThatSucceeds` and `TestAStandingOrdersPaymentIsListedWhereverItsSyncIsKilled`.
