Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 744: `device add --replace all` exited 0, and left a device in use

**How it showed.** With two liars, one honest node cut off and the other four slow, the command read the account as it was before its newest device. That device stayed in use, and won a grant of 100.00. It showed in two runs of two, and in neither of two without the lies.

**Cause.** `all` is turned into numbers by one read, which with a recovery key has no least height. Nothing looked again.

**Fix.** After the order, whose confirmation gives a new height, the command reads the account once more. If an older device is still in use it fails, names that device, and says how to report it.

**Tests.** `TestReplacingAllDevicesFailsIfItsReadMissedOne` adds a device between the read and the order.

**Cost.** One more read. An order that is drafted or proposed names its devices, as before, and is not checked afterwards.

**Tester.** A second tester reran the case on real nodes with two liars (seed 7): the command now fails and names the missed device, and the control still succeeds. With no fault, `--replace all` worked by recovery key, by a steward, with `--public-key`, when repeated, drafted and proposed. The test fails with the fix taken out.
