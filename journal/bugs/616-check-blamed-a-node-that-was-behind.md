Status: fixed

Found by: the outside check, seed 8400019.

# 616: The check from outside blamed a paused node for not knowing a new device

**How it showed.** Seed 8400019 broke `no_false_refusal` once. Node 5 was paused at about height 1,806. A device was enrolled by 1,842, and sent it a sync. As it woke, the node refused that with `unknown_device`. Another node confirmed the device's next copy half a second later.

**The cause** was in the check, which has only lately enrolled devices all through its faults. It held any one node's refusal against the promise that a device gets no wrong refusal.
But that is one node's unsigned word, and the specification has always said to believe it only from a quorum, "since honest nodes can be behind". Five nodes have signed the enrolment, so two that are behind and two that lie are too few.
The client keeps to that: see `TestARefusalIsBelievedOnlyWhenItMustBeTrue`.

**The fix.** That one code is excused for a command, from at most two nodes for each device, if the node was started before the enrolment and had not shown that it had got so far.

**The test.** `TestOnlyANodeThatIsBehindMayNotKnowADevice` holds both sides. The doctoring "a node that does not know a device" must still be caught in every run.

**Cost.** None to the system.

**Second reader.** The check was wrong. D4 and D12 are about what a device is given, and the client does not show one node's refusal. Two liars and two nodes that are behind only make a device and its payee wait: see `TestFourNodesThatDenyADeviceOnlyMakeItAndItsPayeeWait`.
The check still allows no such verdict in a confirmation. The excuse was a little wider than it said: it took the height at a device's first sync for that of its enrolment, so it would have excused a node that had shown a height between the two. It now takes the height at which the enrolment was confirmed, and the test has the two apart.
The client could come to `unknown_device` wrongly in two other ways, which the check does not try: [617](617-a-new-device-is-told-it-is-unknown.md) and [618](618-a-retired-quorum-denies-a-new-device.md).
Another reader found that change stricter: the height that it uses can only be lower than before, and the old check fails the new test. A run with 40 s of faults passed it.
Devices that `checks/protocol/members.py` adds by the command line keep the older, wider excuse, since the record has no height for their enrolment.
By a reading of the code, it never applies to them: the record has what their commands said, but not their syncs or any one node's reply to them. A command of theirs that says `unknown_device` breaks `no_false_refusal`, unless it is `receive` or comes after a loss.
