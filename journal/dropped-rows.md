# That the table lacks a row is no evidence

**The problem.** A device keeps its newest 50,000 payments. Seven answers changed once older rows had gone, because some code took a missing row for a payment that was never made: bugs [4162](bugs/4162-a-busy-shop-pays-an-old-bill-twice.md) to [4166](bugs/4166-a-busy-device-pays-a-period-twice.md).

| Question | Choice | What lost |
|---|---|---|
| Where a check keeps what it has read | In its draft. It lists that again in the transaction that saves the payment. A full disk already needed this, so the two cases became one. | Pinning rows in the table needs a way to unpin them after a crash. |
| Lines that the check did not read, since the table had them | The payment fails if the table has since dropped any line from that time. | Reading them all would make each payment page through the day's sales. |
| Whether a fetched old line becomes a row | It does, with no event. | We first kept it only in memory. That needed a second source of rows in each search, and a device that had just been told that a link was paid no longer knew it. |
| When an old request needs signal | When its own date, as well as its reference's, is older than the window. | We first went by the reference alone. That refused a new request from a till that had long had no signal. |
| Another program's reference, which has no date | The check reads the whole history, which can take a busy shop minutes, unless the member says to pay anyway. | It used to stop at the window, which is the same mistake again. We then stopped a day before the request's own date, and [a reminder was paid again](bugs/4443-a-redated-invoice-is-paid-again.md). |
| An open bill | It keeps its rows, which are few. | Storing its round and sums beside them would be a second account of the same facts. |
| What counts towards the window | All but the rows that have been passed over, and refused receipts. The count has a key of its own, so the table's format is the same. | Whether a row is kept cannot be told from that row, since it depends on the rest of its bill. |

**The comparison.** `member/window_test.go` plays the transcripts in which rows get old enough, and random stories of bills, parts and refunds, on devices with an endless window and with none. It allows these differences, and no others:

- With no signal, an old request fails with `unavailable`.
- A payment that has left the window cannot be refunded as such. The refusal now says so.
- An old receipt is `already_received` where the other device may only doubt it.
- A list that is made with no signal has only what the table has.

The lab's stories and markets were not played twice, since their devices keep no statement.

**What is left.** The comparison found one more difference, which the random stories now leave out. If one program hears that a bill is paid, and no `sync` lists it before it leaves the window, then none does. `bills` and the service's events still have it. Keeping those marks would grow without end in a shop that uses only the service.
