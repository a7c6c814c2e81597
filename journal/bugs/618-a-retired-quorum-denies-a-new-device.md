Status: open

# 618: Nodes that have missed a handover can have a real receipt refused

**How it shows.** In a test of the client, a till has missed a handover, and keeps as pending a receipt from a device that was enrolled after it. The till is retired while it can reach only five of the old nodes, none of which tells it of the handover.
All five say `unknown_device`. The till gives the receipt up, and says that it was forged. The payee is then paid only if the payer syncs. It was not tried with running nodes.

By reading, it takes two liars, and three honest nodes that lack the handover's certificate, as one that signed and was then cut off may. The new committee must have other nodes, to go on without those three.
The receipt must also lack the handover: it is shown at another till than the one that asked, or the handover is over a grant's lifetime old.

**Cause.** A quorum's refusal is believed because a quorum has signed the enrolment. But that may be a later committee's quorum, and a refusal does not prove that its committee is in office.
`Retire` settles receipts before it has had anything confirmed. By reading, a sync is safe, unless it fails at once for a reason of the device's own, and so goes on to settle.

**What was tried.** Nothing yet. A till could believe this of a receipt from an unknown committee only once it has had a new command of its own confirmed.

**Test.** `TestNodesThatHaveMissedAHandoverCannotHaveARealReceiptRefused`, expected to fail.
