Status: open

Found by: a model that tested the operator's tools.

# 2544: `account open` calls its first success a repeat

**How it shows.** An opening is proposed, and the command is then run again with both stewards' keys. That run opens the account, but says "That had been done before". Nothing is done twice.

**Cause.** The command sends its saved order again, and the ledger gives the same result for the first time as for any later one. So `orderNewKey` says `repeated` whenever it had a saved order.

**Fix.** None has been tried. It could first ask whether the key is in use.

**Test.** `TestOnlyAnOpeningThatWasDoneBeforeIsCalledRepeated`, in `e2e`, is expected to fail.
