Status: fixed

# 612: The check from outside called it a wrong refusal when an accepted loss superseded an order

**How it showed.** Seed 8100054 with `--disaster wipe_3` broke `no_false_refusal` five times, with orders that got `superseded` just after the recovery.

**The cause** was in the check. The rule that an accepted loss supersedes every order from an earlier epoch was newer than it. The orders were signed afresh.

**The fix.** `superseded` is also right if a certified handover that accepts a loss lies between what the order had seen and its block.

**The test** is the same record, in which every promise then held. The doctoring "an order superseded by nothing" guards the other side.
