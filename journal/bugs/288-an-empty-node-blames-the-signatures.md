Status: fixed

Found by: a model that read `recover`, and then shown in a test.

# 288: An emptied node blamed a good order's signatures

**How it showed.** A node that knew only the charter refused an order that later stewards had signed: "too few of the stewards of epoch 0 have signed the order; pass it on". More signatures would not have helped.

**Cause.** An order carries only the last handover, and `recover` asks the nodes that it knows for the rest. If none answers with them, it has no way to know the stewards. It must then refuse, since a node that takes an order leaves its epoch for good.

**Fix.** It still refuses, but says that it cannot check the order yet, and what to do: start the other nodes, and this one unless its disk was put back, and give the order again. The runbook has that step too.

**Test.** `TestANodeThatKnowsOnlyEarlierStewardsSaysHowToGiveItTheOrder`.

**Cost.** None.

**Tester.** On seven real nodes, after two changes of stewards, a node that was restored from a backup older than both refused a good order with the new message. Following its advice worked: the nodes were started, it took the order, and the recovery ended with the right balance. The test fails without the fix.
