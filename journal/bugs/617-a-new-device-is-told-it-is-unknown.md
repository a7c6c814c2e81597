Status: fixed

Found by: a model, as second reader of the fix of 616.

# 617: `device join` can tell a device that was added that there is no such device

**How it showed.** In a test of the client, two liars and one node that is behind show a height from before the enrolment, and the other four take six seconds. `Join` fails with `unknown_device`, whose message says to add the device again.
Nothing is lost, and it works if it is run again. It was not tried with running nodes.

**Cause.** After five seconds a read makes do with f+1 heights ([404](404-stale-reads.md)), and a new device has seen none of its own. Nodes let a key read if it is on the account *now*, but answer as of the old height.
`Join` takes the key's absence there for a refusal. By reading, `device add` and the wallet are safe, since they come to `Join` with a confirmation in hand.

If the account itself was newer than that height, any read with a member's key got `unknown_account`.

**Fix.** Nodes answer a member's key only if it is on the account now. So a reader takes `unknown_account`, or an account that lacks its own device, as proof that the height is too old.
It waits for a higher one, gives slow nodes twice as long each time, and reads again. If time runs out, it says `unavailable`.

**Tests.** `TestANewDeviceIsNotToldThatItIsUnknownFromAnOldHeight`, `TestAMemberIsNotToldThatItsAccountIsUnknownFromAnOldHeight`. Both fail without the fix.

**Test whose demands changed.** The first now demands that the device joins, where it also allowed `unavailable`.

**Cost.** Such a read waits, where it failed. A steward may ask about any number, so a steward's read still lags as 404 says, and may then lack a new account ([720](720-a-steward-is-told-that-a-new-account-is-unknown.md)).

**Second reader.** Without the fix both tests failed. By reading, an account's view lists every device that it ever had, so no honest reader waits in vain.
