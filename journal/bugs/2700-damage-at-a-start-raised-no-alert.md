Status: fixed

Found by: a model that tested the operator's tools, by reading.

# 2700: Damage that a node met at its start raised no alert

**How it showed.** `ArchiveDamaged` stayed quiet if a node met a damaged block before its first scrape, and had met as many before the restart. The runbook says to replace a disk at the second alert. It was shown with made-up series, and not with a real node.

**Cause.** The alert looked for a rise of a counter. Prometheus sees no reset in a counter that goes from 1 to 1.

**Fix.** It also fires while a node that is under an hour old has any count. No other alert goes by a rare counter. It costs nothing.

**Test.** `TestEachAlertFiresWhenItShouldAndOnlyThen`, in `e2e`.
