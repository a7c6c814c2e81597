Status: fixed under version 4

Found by: the model that fixed [2223](2223-a-name-check-goes-by-an-old-name.md).

# 2425: A wallet shows a payee's old name after a correction

**How it showed.** The stewards correct a payee's name. A wallet that knew the old one goes on showing it as attested, even on the payee's new request, until a sync brings another payment to or from that payee. A typed name is always checked with the committee.

**Cause.** Names come only with the statement's lines.

**What was considered.**

| Way | Why not |
|---|---|
| Prefer the name on a request | A name card has no date, so a code that was printed before the correction would bring the old name back. |
| Check the kept name before each payment | An account has about 20 checks a day, which it needs for typed numbers. |
| Have each sync bring the corrections | It needs a new field under new rules, and a way to tell an account only of its own payees. A wallet with no signal would still show the old name. |

**Fix.** We took the third way. An update lists the numbers of all the accounts that were renamed above a height, and no names. A device that knows one of them reads a page of its statement on which that account appears, and renames it in its history too. If it has no such line, it forgets the name. Any other device makes no further request.

**Test.** `TestADeviceThatHasSyncedShowsCorrectedNames`.

**Before that, it was read again** by a model that had not seen the argument. No small fix was found. Asking the committee only when a request's name differs from the kept one would spare the daily checks. But that needs signal before the payment is shown, and would leave the old name on typed payments and in the history.

**An attempt.** Each sync read the statement's newest page again, since that comes with its payees' present names. The test above then passed. But it added a page to every sync of every device, would miss any payee beyond that page, and failed three of the wallet's tests, among them `TestTheLabAsksOfTheNodesJustWhatAWalletDoes`. We took it out.
