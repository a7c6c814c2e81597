Status: open

# 617: `device join` can tell a device that was added that there is no such device

**How it shows.** In a test of the client, two liars and one node that is behind show a height from before the enrolment, and the other four take six seconds. `Join` fails with `unknown_device`, whose message says to add the device again.
Nothing is lost, and it works if it is run again. It was not tried with running nodes.

**Cause.** After five seconds a read makes do with f+1 heights ([404](404-stale-reads.md)), and a new device has seen none of its own. Nodes let a key read if it is on the account *now*, but answer as of the old height.
`Join` takes the key's absence there for a refusal. By reading, `device add` and the wallet are safe, since they come to `Join` with a confirmation in hand.

**What was tried.** Nothing yet. An answer that lacks the device's own key is too old, so `Join` could ask again.

**Test.** `TestANewDeviceIsNotToldThatItIsUnknownFromAnOldHeight`, expected to fail.
