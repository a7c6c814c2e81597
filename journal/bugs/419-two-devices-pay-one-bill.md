Status: open

Found by: the review of 13a9591.

# 419: Two devices with no signal both pay one bill

**How it shows.** A member scans one request with two devices, within its first ten minutes, and confirms on both, while either has no signal or in the same moment. Both payments are made. The till says how much too much it has had, if it is shown both receipts or syncs, and can refund it.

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

**Another reader.** The argument covers a device with no signal, and one whose answer comes too late, since a bounded wait cannot tell those apart. It does not cover two devices with signal that pay in the same moment. They could be stopped if each first claimed the request in the ledger, and saved its payment only once the claim was confirmed. That needs a new kind of record, and a way to free the claim of a device that was killed. It has not been tried.

**A case that is open by choice.** An account's only device pays a plain request with `pay`, which hands nothing over. Before it syncs, the member adds a second device and gives that the same request. It pays too, though both have signal. The wallet and `serve` sync by themselves, and leave no time for this.
A first fix of [2420](2420-a-request-is-paid-twice-with-signal.md) had every payment of a request confirmed at once, which closes it. But that also hands over the device's earlier payments, which both releases leave until a sync. `receipt SEQ` then has no receipt to show, so we did not break every script with one device for this case.
`TestADeviceThatIsAddedAfterARequestWasPaidDoesNotPayItAgain` is expected to fail.

**Tried again.** With that change, `TestRequestAndReceiptTravelAsQRCodesAndOnlyTheTillThatAskedAccepts` failed, because `receipt 1` gave `already_confirmed`. Nor can the second device close the case. While the first sends nothing, the committee's answer is the same whether or not it has paid.
