Status: fixed

Found by: a model that tested the operator's tools.

# 2544: `account open` calls its first success a repeat

**How it shows.** An opening is proposed, and the command is then run again with both stewards' keys. That run opens the account, but says "That had been done before". Nothing is done twice.

**Cause.** The command sends its saved order again, and the ledger gives the same result for the first time as for any later one. So `orderNewKey` says `repeated` whenever it had a saved order.

**Fix.** Before it sends a saved order, the command asks whether the key is in use. That also mends `account open --number` and `account replace-recovery`. Any command with `--propose` made the same mistake when its run gave the last signature, and no longer does.

**Cost.** A second try makes one more read, and waits up to five seconds for it. With no answer, it does not say `repeated`.

**Test.** `TestOnlyAnOpeningThatWasDoneBeforeIsCalledRepeated`, in `e2e`.
