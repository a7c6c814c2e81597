Status: fixed

Found by: the model that attacked the fixes of 777 to 779.

# 782: a snapshot kept an earlier disaster's order alive, and a stale draft forked the ledger again

**How it showed.** Three nodes were snapshotted while they held an order with `--restored`. Later they went back to those snapshots, and were given a new but stale order, again with `--restored`. They voted at once, and a confirmed 40.00 was gone: two runs of two.

**Cause.** The fix of [779](779-an-earlier-order-wins.md) lets a replaced order count for the recovery under way. It forgot the orders on a disk that was put back only if they had been given without `--restored`.

**Fix.** Any other order that comes with `--restored` makes the node forget them.

**Tests.** `TestAnOrderOnADiskThatWasPutBackDoesNotCountForTheNewRecovery`.

**Cost.** If a restored node is given two orders in one recovery, each with `--restored`, and the first wins, it sits out until it is given the first again.

**Tester.** At 30191e66 the finder's script on seven real nodes gave no wrong answer and no fork: the committee stayed stopped. The test failed for its stated reason with the fix taken out. The cost is smaller than the page says if only two nodes are affected: two restored nodes that had a second order, after the first had won, were voting within eight seconds without being given the first again.
