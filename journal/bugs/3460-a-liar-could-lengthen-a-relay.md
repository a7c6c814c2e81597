Status: fixed

Found by: a model that read the relay's code before its release.

# 3460: A liar could lengthen a relay, and use up an honest payer's budget

**How it would show.** A lying node that was handed a receipt could put up to 500 confirmed entries in front of it. Each such relay was archived, and charged to the payer's budget for hand-ins, which refills at 32 bytes a second.
A few hundred would use that up, and the payer's later receipts would get `over_budget`.

**Cause.** The sealed signature covered only where the entries end.

**Fix.** It covers where the payer began them too, and a relay may not start earlier.

**Cost.** One number in each relay.

**Test.** `TestALiarCannotAddEntriesFromBeforeWhatWasSent` in `internal/ledger`.
