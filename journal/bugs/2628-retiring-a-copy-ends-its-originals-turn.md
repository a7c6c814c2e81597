Status: fixed

Found by: a model that tested the core.

# 2628: Retiring a copy lets two tills refund one sale

A seller copied a till's folder, retired the copy as it advised, and added a new device. The original was still in use with no signal. Both it and the new device called a typed payment good, and both refunded it.

**Cause.** The ledger ends a device's turn at once if its own key reports it lost, since it has then resigned. Only the copy had.

**Fix.** Under version 3 of the rules, a device that knows it is a copy retires with the order `retire_copy`, after which its successor waits as for a lost device.
The copy's surrender already says that it is one, but that comes after the order, and may never arrive.

**Cost.** After a restored backup is retired, the next device doubts typed payments for 14 days, even if the original is gone. Requests are not affected.

**Test.** "A copy that retires cannot give up its original's turn", in `member/testdata/tills.txt`.
