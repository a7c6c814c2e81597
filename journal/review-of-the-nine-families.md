# The review of the nine families

Two models that wrote none of the fixes tried to break them. The first stopped before it had finished, so this page has only its finds.

## The first reader

It found four bugs, and all are fixed: an old folder could not be read on a full disk (3230), release 3.0.0 called a newer folder damaged (3231), one payment counted for two like standing orders (3232), and a payer could have its refund called a discount (3233). Each has [a page](bugs).

## The second reader

| What it tried | Result |
|---|---|
| Three real devices paid one bill at once, ten times, by text, by link, with a fetch and in parts. | No bill was overpaid under version 4. With nodes of release 3.0.0 every one was, as limit 419 says. |
| A real payer was killed at six moments, under each version. | Each bill was paid once. |
| Real devices paid with all nodes ended, all paused, or three paused. | A plain request was always paid within a second. With three paused under version 4, a link was refused after 17 s, with advice to add `--anyway`. |
| Real stewards gave a receipt number again, in its three forms, under each version. | The payee was paid once. |
| Transcripts made sales good in whole and in part, and then refunded them, filled the gap or wiped the till. | The shop's balance was right. A bill can get a second `bill.confirmed`, which the manual allows. |
| The payer's new device paid a bill that had been made good. | It paid again: [3300](bugs/3300-a-bill-that-was-made-good-is-paid-again.md), which has since been fixed. |
| What is left of 2801. | The page of limits lacked it, and no test was expected to fail. It is now [3301](bugs/3301-an-unsigned-claim-is-recouped-from-another-sale.md). |
| The first reader's fixes. | Real reads leave an old table unchanged, and 3.0.0 says `newer_version`. The transcript of 3232 fails without its fix, and that of 3233 passes. |

It only read the one way to the committee, and ran that change's test of a theft. It did not try a browser, `serve` or a lying node.

## The altered fault tests

It read each change, and ran only the transcripts and the test of a backlog.

- The tests of a storm, of trust, of a rush and of a loss, the fronted test and the check of an upgrade are as strict as before.
- The liar in `checks/commands/network.py` is too. It and two of those tests drop a visit's query, so they never put a fault on the combined reply.
- The transcripts of refunds and losses are as strict, for the new meanings. Two of the latter now expect a further `bill.accepted`.
- The test of a backlog's cost, which no release had, no longer counts requests for a status, so it is weaker. One of its three lines makes three commands and two such requests, against a bound of three. Its bound on time is unchanged, and it now allows two calls beyond its commands.

## The first reviewer's late report

It also found [3234](bugs/3234-a-rivals-money-told-as-a-paid-bill.md), whose fix came after the outside checks. A second reader accepted it, and another accepted the change to `web/window_test.go`. It left two leads.

- If 4.00 of a sale of 10.00 is made good and refunded, the bill opens. When the receipt is confirmed after all, so is the bill, with 6.00 held. That follows the rule that a payment of the whole bill pays it until all of it is refunded, but a seller may not expect it.
- By reading only: a device that pledges, pays a part and loses signal may make another device's payment of the rest fail with `pledged`.
