# Paying a request once

**The problem.** A device asked the committee whether a request was paid, and then paid. Two devices that asked together both paid, five times of five on a healthy committee. So did a device that was added after the account's only one had paid, since that one handed nothing over. This is the part of [419](bugs/419-two-devices-pay-one-bill.md) that has a fix.

**What we built.** A payer reads the request's payments, pledges to pay it as of that read, saves the spend and hands it over. The ledger gives a request to one device at a time, and refuses a pledge whose read is older than the last pledged payment. The loser asks again for as long as it would wait for one answer, and so usually ends with `already_paid`, or pays its own part. The same race now costs once, five times of five.

| Question | Choice | What lost |
|---|---|---|
| When to pledge | After a rehearsal shows that the device would save the payment, and so after any fetch. | Pledging with the question would hold a request while a member only looks at it, and need a withdrawal after every refusal. |
| A payer that is killed after its pledge | The others are refused, since it may have paid. Its own next try, its sync two minutes later, or `--anyway` gets past that. | A short lease would let a payment that is saved and not handed over be made again. |
| A pledge that gets no answer | At a counter that is no signal, and the device pays. A link is refused, and the pledge is withdrawn. | Refusing at a counter would keep a device from its grant. |
| A payment that is called off | The device hands over its log, and then withdraws. | Withdrawing first would free a request that another program on the same device has just paid. |
| An account's only device | It makes no pledge, and always hands over. | It used to wait for a sync, which left the second case open. |
| A device that has used half of its budget | It makes no pledge, and waits four seconds before each confirmation, even if it is the only one. | The ledger keeps the other half for saved spends. |

**A wrong guess.** Handing over at once takes away `receipt SEQ`, which a till with no signal may need. We first made the receipt again from the grant, but each answer restates the grant above that entry. The device now keeps the text of the last few such receipts.

**Telling the payer.** A device never pays more than it knows to be left, so only another device's line can show an excess. The table lists the bill when such a line comes, and works out the amount each time it is shown, so a refund takes the notice back. The list was first kept among the memos, which made the wallet's first screen read a fifth page. It now has a key beside the table's head.

**The wallet's patience.** It gave the whole question six seconds, where the manual gives that to each answer. A link with 2.5 s for each request so counted as no signal.

**Cost.** We timed `pay` of a request 15 times with each build, alternately, with the whole committee on two cores of a very busy machine. With one device the median rose from 0.11 to 0.19 s, and with two from 0.22 to 0.30 s. The slowest runs took 0.5 to 0.7 s with either build.

A later change made [the check fail closed](failing-closed.md), which reverses the rows about a pledge with no answer and about half of the budget.

The choices above were made by reasoning and held by the tests in `member/pledge_test.go`. No other design was built and timed.
