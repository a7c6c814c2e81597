Status: fixed

Found by: the review of 13a9591.

# 318: The console hides what a handover changes

**How it showed.** One steward pointed all seven nodes' web addresses at her own host, and the approver's page read word for word as the agreed order.
An opening with a permanent recovery key read the same as an invitation.

**Cause.** Each screen chose which fields to show. Reading the table of orders for more, we found that nobody was shown a node's box key or secrets, an opening's keys, or a new device's name.
Worst, an order to recover names a whole committee with its stewards and threshold, and its sentence gave only the epoch.

**Fix.** One rule: an action's sentence and its `Details`, both in `protocol`, together hold every signed field and no other. The command line and the console print those tables whole.
The sentence of a handover or a recovery names each node that is added, removed, renamed or moved, since nobody would notice one changed address in a table.
A reference or a clerk's name can no longer close its own quotes.

**Tests.** `TestASignerIsShownEveryFieldThatIsSignedAndNoOther` changes each field of each kind, and demands other words exactly when the order's id changes.
Also `TestEachChangeToANodeIsPutInWords`, `TestAnOrderToRecoverSaysWhatElseItChanges`, `TestADraftersWordsCannotCloseTheirQuotes`,
`TestLong_AnApproverIsShownTheWebAddressesThatAHandoverChanges` and `TestLong_AnApproverIsShownWhetherAnOpeningIsByInvitation`.

**Cost.** A handover takes four tables to show, and an import has a key on each row. The console reads the inbox once more for each order that it shows.

**Second reader.** With the fix taken out, the tests of every field, of web addresses and of openings failed as stated. A handover, an import and a list of limits were opened in Chromium at three widths, which found [362](362-long-name-hides-an-orders-columns.md); see also [360](360-postdated-order.md).
