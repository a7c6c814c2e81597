Status: open

Found by: the model that fixed [2420](2420-a-request-is-paid-twice-with-signal.md).

# 2426: A device that has not heard of a second one pays a request again

**How it shows.** A member adds a second device. Until the first has synced, both can pay one plain request, though they have signal. The wallet and `serve` sync by themselves, so this is chiefly seen on the command line.

**Cause.** A device that takes itself to be the account's only payer pays a plain request with no network.

**What was tried.** A first fix of 2420 had every device ask, which leaves no such gap. But every sale then waited for the network, and a script with one device found its payments confirmed before it had synced, which 2.0.0 does not do. We kept paying free of the network for the accounts that have one device.

**Test.** `TestADeviceThatHasNotHeardOfASecondDoesNotPayWhatThatHasPaid`, which is expected to fail.
