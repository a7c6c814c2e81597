Status: fixed

Found by: the model that tested the core, at a0af2978.

# 730: a node that its peers could not call said `ready`, and answered nobody

**How it showed.** A node was restarted behind a firewall that let its calls out and none in. `/readyz` answered 200, while every sync and read that was sent to it timed out: six probes of six, and none of three with the port open.
`status` warned of the broken links, as it has since [109](109-status-says-two-to-spare.md), but a script that goes by `/readyz` would take the next node down.

**Cause.** Consensus runs over links that either end opens, so the node voted. Signatures on outcomes and reads come only over links that their sender opens, and readiness did not ask for those.

**Fix.** A node is `ready` only while enough peers to make a quorum with it have a link to it that they opened. Otherwise it says `no_quorum`. That counted too many links: see [735](735-ready-behind-a-new-firewall-rule.md).

**Tests.** `TestLong_ANodeThatCannotBeCalledIsNotReady`, in `internal/node`.

**Cost.** None was measured. Only what the node reports has changed: a device that calls it still waits, and asks another node.

**Tester.** The fix was taken out, and its test failed for the stated reason. On seven real nodes, one that was restarted with its peer port closed did not say `ready` in 40 s, while on an idle ledger sound nodes were `ready` within a second of a restart or a healed cut, also with only five up. It broke another way: if the port is closed to new calls while the node runs, and it has served no read yet, it stays `ready` and answers syncs but no co-signed read (bug 735).
