Status: fixed

Found by: the model that tested the wallet and the console, as a lead.

# 845: a space after a reference let the cooperative pay twice

**How it showed.** `cooperative pay` took the references `inv7 ` and `inv7` for two, and paid both. A write-off and the dues take their references in the same way.

**Cause.** The console trimmed a reference, and the command line did not.

**Fix.** `steward.Name`, which both call, trims it. A reference of spaces alone is none.

**Tests.** `TestSpacesAroundAReferenceDoNotMakeItAnother`.

**Cost.** An order that an earlier build gave with such a space is not known for a repeat. The ledger still compares references byte for byte.

**Tester.** On four real nodes, a pay-out was repeated with spaces, a tab and a no-break space around its reference, directly, as a draft and as a proposal, and was made once. Dues were charged once under a blank reference and under the month with spaces around it, and a blank reference for a pay-out or a write-off was refused. A zero-width space or a byte order mark still makes a new reference (bug 849). With the fix taken out, the test fails on the untrimmed reference.
