# One answer about a payment

The command line, the service and the wallet each judged a request, fetched credit and looked for a bounce in their own way. Bugs [2012](bugs/2012-a-link-is-paid-twice.md), [2014](bugs/2014-a-bounced-order-counts-as-paid.md) and [2016](bugs/2016-payments-at-once-are-refused.md) were the differences.
Now `member/payable.go` says what a request may be paid, `Client.WithCredit` gets the credit, and `member/fate.go` says what became of the payment.

## A bill's identity

| Option | Verdict |
|---|---|
| More random bits | Released wallets read a bill's date from a word of exactly twelve letters, and a reference has little room left for what is due. |
| A counter | It repeats for certain when a table is put back, unless each request also writes to the record. |
| Draw again if the table has it | Chosen. The date in a reference has moved on long before its row leaves the window. |

## A link about which the committee has not answered

Doubting every such link would stop scripts that pay a new link from an account's only device with no signal. Doubting only old links misses a link that reaches a phone and a laptop together. So a link is in doubt if it is old, or if another device can pay.
A person then decides, by typing the amount or by reading a warning. The service's caller always gives an amount, which therefore shows no decision. It gets status 503, which its manual already says to retry.

Only a rule of the ledger could stop two devices that pay in the same moment. It would have to refuse a payment whose receipt may already have bought goods, so it was not tried.

## A name in other capitals

The first fix stored every name in lower case. That lost the names that version 2 had stored, and answered `repeated` to a program whose ids `1a` and `1A` are two equal payments.
A single payment now keeps its exact name, and the other spelling is refused, which is safe whichever was meant. A batch or a standing order is named by a person, so there the other spelling means the same.

## A standing order that is set up again

Naming a wallet's order after its payee would have kept a day from being paid twice, but would have skipped the first day of a second, different order without a word, and would not help on a new phone. The wallet looks in the account's history instead, and asks.

## Tests that wait longer than a member would

After they had failed on a starved machine, the service's test was made to retry on status 503, and some commands' tests were given `--timeout 1h`. We found no bug behind either: seven starved nodes can be silent for six seconds.
The service's test now fails on a 503 that comes any sooner. The usual limits are tested in virtual time, by `TestPaymentsAtOnceNeedNoRetryWhileTheCommitteeAnswers` and `TestTwoSilentNodesLetNoRequestBePaidTwice`. The second showed that a counter's one second left no time to get past two silent nodes, so a client with a deadline now calls other nodes sooner.

Four copies of the two browser tests of paying, on two cores, still fail at the wallet's first load. That is eight browsers and 56 nodes. In a sample of 20 s the idle nodes took over half of both cores, while the threads that Chromium runs at a lower priority had 2 s between them and waited for 160 s.
Chromium's `--disable-renderer-backgrounding` did not help. With that flag and one test at a time in each copy, all eight runs passed, and the longest first load took 33 s of its 90. Later, without the flag, four copies of five tests of paying, bills and standing orders passed with the race detector, again one at a time in each.

## Leads that did not repeat

Four equal refunds at once gave one answer in each of 25 rounds, as [2017](bugs/2017-a-full-refund-pays-nothing.md) intends. `bookkeeper appoint` was killed nine times, four of them after it had written its key, and each second run finished it, as [1586](bugs/1586-an-unanswered-appointment-is-called-void.md) intends.

## A till that syncs after every sale

A till that ran `sync` 14 times a second got `over_budget` at its 7,051st. From then on one sync worked about every three seconds, and the others were refused at once. That is the stated limit, and we have not changed it.
A sync could skip its refill while the budget is low, but it would then succeed without the credit that its member ran it for. `serve` reads its news without a refill.
