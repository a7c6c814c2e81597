Status: fixed

Found by: the outside check of c0fc6c1.

# 770: A spend that bounces does not count against a cap

**How it shows.** A [check from outside](../outside-checks.md#the-check-of-c0fc6c1) broke `cap_counts_the_day` and `orders_hold`. A device that was capped at 5.00 had spends of 3.43 confirmed, and was then granted 1.60.
One of them, of 0.03, was to an account that does not exist. [The protocol](../../docs/protocol.md#sync) says that such a spend is confirmed, and that no refill takes the escrow above the cap less the spends confirmed in the last 24 hours.

**Cause.** `enter` counts against the cap only what reached a payee. The stories' model leaves bounces out too, but no document says so. Earlier runs missed it, since it takes a bounce while a cap binds.

**What is at stake.** The bounced money is back in the account, so the member loses no more than the cap. But the device can sign for more than its cap in a day, and what the protocol says of a grant's size is not true.

**What is promised.** The protocol, D11 of the checks' promises and [the rule for caps](../caps.md) all count the spends that are *confirmed*, and a bounce is confirmed. None excepts it. So the ledger was wrong.

**Fix.** `enter` counts all that was spent.

**Test.** `TestASpendThatBouncesCountsAgainstACap`. It fails without the fix.

`checks/protocol` then held with the seed that had failed, 4851, though its load is not the same twice.

**Test whose demands changed.** The stories' model now counts bounces in what a device has paid in a day, which is stricter.

**Cost.** A capped payer who pays an account that does not exist has used that much of the day's cap. No format changed, but a history with a bounce now gives another state.

**Second reader.** The test failed without the fix. By reading, bounces are the only difference between what is spent and what is paid, and the stories' model is stricter than it was.
