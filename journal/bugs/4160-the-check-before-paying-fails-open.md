Status: fixed

Found by: a tester, at e5629717.

# 4160: A device with signal paid a request that was already paid

**How it showed.** With one node cut off from its peers, a second device paid a confirmed request again, one time in seven. With two liars, 10 of 40 races paid twice. After an account's 1,024th pledge in two minutes, all 10 of 10 did.

**Cause.** The check failed open. Any late answer counted as no signal, and any refusal of a pledge but `pledged` let the payment go ahead. A read had 700 ms, and went to a second node only after 800 ms.

**Fix.** [Only the committee's yes, or no signal at all,](../failing-closed.md) lets a payment go ahead unasked. At a counter each read goes to f+1 nodes at once. We found the same mistake in two more places. A device that had waited 700 ms for a block to be certified read an older one, and one that got through to fetch credit after a silent check paid with no check.

**Cost.** When nodes are in reach and the committee cannot answer, the member waits about seven seconds, and must then say to pay anyway. Under version 4 of the rules, so may the member of an account or a device that has reached a bound on pledges. A payment at a counter makes three copies of each read.

**Test.** Those in `member/check_test.go`, and `TestABadNetworkDelaysThePaymentOfARequestOnlyBriefly` and `TestALiarCannotUseUpTheTimeForAskingAboutARequest` in `member`.
