Status: fixed

Found by: a model that held the documents' promises against the code.

# 250: Any member could learn how far any device's log was confirmed, and why it was barred

**How it showed.** A member who had had no dealings with Ada asked about her devices by their numbers. He learnt that one had three entries confirmed, and that the other was barred, and why. By asking again he could tell when she paid.
[The promise](../../docs/promises.md#the-market) is that a key reads only the accounts that it is entitled to.

**Cause.** A `spends` query was checked against the asker's own account, and could then name any spend. The same leak had three more routes: an update's fates; a lost device, which could watch its account's others;
and a payee, whose paid hand-in got one verdict until its payer's next entry was confirmed, and another after.

**Fix.** Every answer about spends goes through one [screen](../../internal/ledger/screen.go). A member is told of its own devices, of a spend that paid or named it, and of one whose receipt it shows. Anything else reads as not confirmed.
To show a receipt takes 96 bytes: the payer's signature now covers the spend's number, payee and entry apart from a digest of the rest. So a receipt is no use for another number, or to another account.
A query shows at most 128, and nodes check one only if there is something to withhold, outside the ledger's lock and within the time that the account is charged for. A hand-in that ends at the tip gets `already_confirmed`, like one below it.

By reading, no refusal tells more: a command with the wrong key gets `unknown_device` whatever the device's state, and only nodes see a device's syncs.

**What is still told, on purpose.** Updates list the numbers of devices that were lately barred or lost, so that tills can turn them down with no signal. They do not say whose, or why.
Nodes also make no effort to take the same time over what they withhold. That could be told from outside: see [722](722-the-time-of-an-answer-tells-a-tip.md), since which every shown signature is checked.

**Tests.** `TestAMemberLearnsNothingOfAStrangersDevices`. It used to call the ledger alone, which cannot know whom a spend paid. It now asks real nodes, by every route above.
`TestCreditIsKeptForAWaitingSpendOnlyUntilItIsConfirmed` now expects `already_confirmed` of a repeated hand-in. The outside check's `true_fates` demanded the leak of updates, and now forbids it.

**Cost.** The formats of a hand-in's signature and of a `spends` query. A payee learns that a receipt's number went to another account only when it comes to hand it in, which a rush can put off for an hour.
A till that follows up more than 128 receipts one by one, as a lost one does, makes a query more for each 128 that are unpaid.

**Second reader.** The test fails with the screen taken out, and the three changed tests are as strict. A fork at the tip is still barred: the ledger's tests fail if `already_confirmed` comes before the heads are compared.
By reading, no other answer tells of a stranger's device, and an answer's signatures cover what was shown. A payee could no longer tell which of its stretches were confirmed, which is [486](486-stretches-were-always-sent-from-the-first.md).
