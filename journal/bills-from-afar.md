# Bills from afar

**The problem.** A request was for a payer who stood there. After ten minutes the wallet made the payer type its amount, and after two weeks a busy till forgot it. No list said what was unpaid.

## Which requests a seller follows

A stall abandons many requests, so listing them all would bury the three invoices that matter. A request becomes a **bill** when it is sent. The command line cannot know whether its output is sent, so there every single request is one.

A bill's state is derived from the table's rows, but those leave the window. So the bill also remembers each payment that was confirmed, with its stamp.
We first meant to fold a sum into the bill when its rows were dropped. That would have missed rows that go by damage or by an accepted loss, and a sum has no stamp.

**A wrong guess:** that reviewing bills at the end of each transaction was enough. A payment older than the window is listed and dropped in one transaction, so its bill never saw it. A transcript found that, and bills are now reviewed before the table is tidied.

After an accepted loss, a payment that lies beyond the window is not fetched again, and its bill stays `confirmed`. That is wrong only if the lost blocks were older than a grant's lifetime.

## The link

| Option | Verdict |
|---|---|
| A `payto:` handler | Not tried. Browsers let a web app handle only a few schemes, and this is not among them. |
| A short link, with the bill kept at the nodes | It would need signal to make and to open, and would show the nodes each note. |
| The wallet's address, with the request after `#` | **Chosen.** It is about 450 characters, and fits one QR code. |

The charter does not have the wallet's address, and adding it would change the ledger's id. So the command line is told once, and the wallet uses its own.

Mail cuts long lines. A request that is cut before its reference is still valid, as a standing one, and its payment would belong to no bill. So a link must end in `&afar=1`.

That option also lifts the rule about old requests, but only for a device that would know of an earlier payment: one that has just synced, or is its account's only one.
