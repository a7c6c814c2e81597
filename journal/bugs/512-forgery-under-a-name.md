Status: fixed

Found by: the review of 13a9591.

# 512: A forged receipt was shown under an innocent member's name

**How it showed.** A forgery named the account of a known customer, and the wallet said that 45.00 from him would not arrive.

**Cause.** The device withholds the name on such a receipt, but the wallet looked one up by the account.

**Fix.** A payment whose receipt may be forged is marked, and has neither an attested name nor the member's own for it, on any screen, in a search or in the export. Its notice says that the receipt does not prove who made it.

**Tests.**

- `TestLong_AForgedReceiptIsNotShownUnderAnotherMembersName`

**Cost.** An honest receipt that cannot be checked shows only a number until it is confirmed.

The review's test looked only at the notice. It now looks at the verdict, the list and the export too.

**Second reader.** With the fix taken out, its test failed for the stated reason. The changed test is stricter than the review's. A cheat could still have another member named, by getting her own device barred: [521](521-cheat-names-another-member.md).
