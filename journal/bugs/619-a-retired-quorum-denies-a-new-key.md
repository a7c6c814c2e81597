Status: open

# 619: Nodes that have missed a handover tell a new device that it was not added

**How it shows.** A device is added after a handover. All that it can reach are five nodes of the old committee: two liars, and three that have not had the handover's certificate. `device join` says `not_allowed`, though the key is on the account.
Nothing is lost, and the command works once a node that knows of the handover is in reach. It was found by reading, and is shown with the real client and the test ledger, not with running nodes.

**Cause.** A quorum's refusal is believed. The fix of [618](618-a-retired-quorum-denies-a-new-device.md) first has a fresh command confirmed, but a key that is not enrolled can have none.

**What is left to try.** No fix was tried. The client could believe the refusal only once it has seen the committee certify a newer block, which a retired one cannot. A mistyped account would then wait for the next block before its error.

**Test.** `TestNodesThatHaveMissedAHandoverCannotTellANewDeviceThatItWasNotAdded`, which is expected to fail.
