Status: fixed

Found by: the tester of the wallet and the console, as a lead.

# 845: a space after a reference let the cooperative pay twice

**How it showed.** `cooperative pay` took the references `inv7 ` and `inv7` for two, and paid both. A write-off and the dues take their references in the same way.

**Cause.** The console trimmed a reference, and the command line did not.

**Fix.** `steward.Name`, which both call, trims it. A reference of spaces alone is none.

**Tests.** `TestSpacesAroundAReferenceDoNotMakeItAnother`.

**Cost.** An order that an earlier build gave with such a space is not known for a repeat. The ledger still compares references byte for byte.
