# Bills from afar

**The problem.** A request was for a payer who stood there. After ten minutes the wallet made the payer type its amount, and after two weeks a busy till forgot it. No list said what was unpaid.

## Which requests a seller follows

A stall abandons many requests, so listing them all would bury the three invoices that matter. A request becomes a **bill** when it is sent. The command line cannot know whether its output is sent, so there every single request is one.

A bill's state is derived from the table's rows, but those leave the window. So the bill also remembers each payment that was confirmed, with its stamp.
We first meant to fold a sum into the bill when its rows were dropped. That would have missed rows that go by damage or by an accepted loss, and a sum has no stamp.

**A wrong guess:** that reviewing bills at the end of each transaction was enough. A payment older than the window is listed and dropped in one transaction, so its bill never saw it. A transcript found that, and bills are now reviewed before the table is tidied.

## A bill's state

The state was first computed from the state before, which gave [wrong answers](bugs/1583-a-bill-stays-confirmed.md) three times. It is now a function of the payments. Once as much as was asked has been paid back, a payment that is wholly refunded counts for nothing.

**A wrong guess:** that amounts alone would do. For a bill of 9.00, "pay 5.00, refund it, pay 4.00" must be `partial`, and "pay 5.00, pay 4.00, refund 5.00" is a discount. The payers' dates cannot order those, so each payment keeps one more fact: how much of it was refunded while the bill was unpaid.

| An old bill after an accepted loss | Verdict |
|---|---|
| Presume that a payment beyond the window survived | It was the bug. |
| Trust a payment below the recovery's height | Not built. Nodes that were rolled back may have used a height twice. |
| Fetch the statement back to the first bill | **Chosen.** It has not been timed on a year's bills. |

## The link

| Option | Verdict |
|---|---|
| A `payto:` handler | Not tried. Browsers let a web app handle only a few schemes, and this is not among them. |
| A short link, with the bill kept at the nodes | It would need signal to make and to open, and would show the nodes each note. |
| The wallet's address, with the request after `#` | **Chosen.** It is about 450 characters, and fits one QR code. |

The charter does not have the wallet's address, and adding it would change the ledger's id. So the command line is told once, and the wallet uses its own.

Mail cuts long lines. A request that is cut before its reference is still valid, as a standing one, and its payment would belong to no bill. So a link must end in `&afar=1`.

That option also has the payer ask the committee whether the bill is paid. It once [guessed](bugs/1585-two-devices-pay-one-link.md) from its last sync.
A whole sync would have been simpler, but would miss a payment beyond the window, and would take `bills_paid` from the next `sync`. So the device reads back to the bill's date, and keeps only that bill's lines.
Two devices that ask in the same moment can still both pay. Only a rule in the ledger could stop that, and it would refuse a payment that was saved with no signal.
