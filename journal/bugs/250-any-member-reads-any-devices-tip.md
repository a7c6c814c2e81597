Status: open

# 250: Any member can learn how far any device's log is confirmed, and whether it is barred

**How it shows.** A member who has had no dealings with Ada asks about her devices by their numbers. He learns that one has three entries confirmed, and that the other is barred, and why. By asking again he could tell when she pays.
The answer has no amounts, payees or names, and does not say whose a device is; but one receipt does. [The promise](../../docs/promises.md#the-market) is that a key reads only the accounts that it is entitled to.

**Cause.** A `spends` query is checked against the asker's own account, and may then name any spend. `confirmed` and `barred` are filled in for each, since a payee needs them to learn a receipt's fate. By reading, an update tells `confirmed` in the same way.

**What is left to try.** No fix was tried. Nodes could answer only about a spend that is in the asker's statement, or for which it shows the payer's signature. That changes the protocol, and makes queries longer and dearer to check.
It would not hide everything: tills are told of barred and lost devices on purpose, so that they can turn them down with no signal.

**Tests.** `TestAMemberLearnsNothingOfAStrangersDevices`, which is expected to fail.
