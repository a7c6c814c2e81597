# The review of the last changes

A model that had not written them tried to break four things: giving way to refills, the extra turns of look-ups, the dates of carried grants, and some altered tests. It used simulated nodes and the gate by itself, and no browser.

## Giving way to refills

It found bugs [3810](bugs/3810-a-slow-line-passed-for-a-crowd.md) and [3813](bugs/3813-giving-way-reported-zeros.md), which are fixed, and [3811](bugs/3811-giving-way-outlasts-the-bound-on-liars.md), which was fixed later. The older tests of liars cannot see 3811, since their handshakes are all quick.

These were only read:

- The wallet, `sync --wait` and the lab's fleet all keep the new appointment. None can spin, since it is at least 4 s away. `member` does nothing more unless `Refilled` is set.
- `sync --wait` prints the figures of its last real visit.
- The wallet's chip still says "Up to date" after giving way. If signal has gone in a way that makes calls hang, it can say so for three and a half minutes.
- We found no document that says how soon a till that was put off hears of a cheat.

## The turns of look-ups

Extra turns let look-ups fill every core, and Go then polls the network only every 10 ms. [This script](review-of-the-last-changes-turns.patch) keeps every turn of a gate busy on four cores, and times an urgent turn followed by six round trips on the loopback. Each figure is the median of one run of 2 s, on a busy machine.

| Each look-up takes | One turn for each core | With the extra turns |
|---|---|---|
| 0.2 ms | 0.09 ms | 19 ms |
| 2 ms | 0.10 ms | 201 ms |
| 4 ms | 0.10 ms | 0.09 ms, and 128 ms at worst |
| 20 ms | 0.10 ms | 0.08 ms |

So long queries switch the extra turns off, as intended, and the danger is in middling ones. The script has no allowances: members would need about twenty accounts for each core. We have not shown this on a real node, and changed nothing, since a lower threshold needs the time that a look-up takes on the whole federation.

## The dates of carried grants

The two fixes that were merged left [bug 3812](bugs/3812-a-parcels-own-reply-ended-a-live-grant.md). Since 3750's fix, no parcel test in `client` needed the lines of 3730's. They stay, because with one condition fewer they are the fix of 3812.

We played 300 random orders of 30 steps that packed, forgot, waited, delivered and opened, with a right clock. No grant outlived the ledger's by a minute. Those orders did not find 3812, so they are weak evidence.

By reading, a grant can outlive the ledger's if the device's estimate of the ledger's time lags, and is over an hour from its clock. The clock itself may be right. The escrow still backs such payments, and docs/money.md says that a device errs towards paying, so no money is at risk. That was real, and is now fixed as [bug 3980](bugs/3980-a-lagging-estimate-lengthened-a-grant.md).

Promise P5 says that a grant counts from no later than its request. That is untrue of a forgotten request, which counts from when the ledger granted it, and so of a grant that renews that one. docs/protocol.md has the true rule.

## The altered tests

These were read.

| Change | Is it as strict? |
|---|---|
| `web/thin_line_test.go` asks for a sync with `read` | Yes. The assertions and limits are the same. No test makes bug 3620 itself happen, as its page says. |
| The village's assertions | Yes. 64595c78 adds one and rewords two messages, and 4b72619b only pads a label. |
| The outside liars | They lie more often. But another parcel's reply now counts as an old one, so a run can pass with no stale reply to the same parcel. The rule's self-test also clears every lie, and no longer shows that one missing kind is noticed. |
| The salt in `lab/story/signal_test.go` | Yes. It changes only the order of arrival, and the nodes get the true message. |
| Two patches in `lab/planted` | Yes. Only a line of context changed, and both apply. We did not run them. |
