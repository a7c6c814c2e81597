Status: limit

Found by: the review of 13a9591.

# 419: Two devices with no signal both pay one bill

**How it shows.** A member scans one request with two devices, within its first ten minutes, and confirms on both, while either has no signal. Both payments are made. The till says how much too much it has had, if it is shown both receipts or syncs, and can refund it.

**Why we know of no fix.** The second device has the same state and the same request whether or not the first has paid, since nothing passes between them. So it must act alike in both cases.
If it refuses, it refuses a bill that nobody has paid, though it has the grant, and the promise is that an offline device can always spend that. The ways round each break something else:

| Way | Why not |
|---|---|
| Only one device of an account may pay requests | The others are blocked from their grants. |
| The request names the paying device | The till must first scan the payer, and a member who starts again with the other device gets a new request, and pays that. |
| The ledger bounces the second payment | A saved spend within its grant must be paid, and a till with no signal may have called that very receipt good. Parts of a bill also share a reference. |

What bounds it: a request over ten minutes old has no default amount, and a device that has heard of the first payment refuses. Devices with signal [ask the committee](2420-a-request-is-paid-twice-with-signal.md).

**Test.** `TestTwoDevicesWithNoSignalDoNotBothPayOneBill`, which is expected to fail.

**Second reader.** The argument holds: the second device cannot tell the two cases apart, and must pay in one of them. We found no way round that the table lacks.

**Another reader.** The argument covers a device with no signal, and one whose answer comes too late, since a bounded wait cannot tell those apart. It did not cover two devices with signal that pay in the same moment, nor a device that is added after the account's only one has paid.

**What is fixed.** Those two cases, by [a pledge and by always handing over](../paying-once.md). The first takes version 4 of the rules. A late answer, a refused pledge and a device that has used half of its budget were [bug 4160](4160-the-check-before-paying-fails-open.md). What is left is a device that no node answers within 0.7 s, or no more than f at all.
Each payer also gets the notice `overpaid` when it hears of the other's payment. A request that names no amount gives none. The tests are in `member/pledge_test.go`.
