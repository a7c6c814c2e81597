Status: fixed

Found by: a tester, at e5629717.

# 4313: A wallet with a PIN did not lock while it was hidden

**How it showed.** After 130 seconds out of view, the wallet still had its key, and paid a standing order.

**Cause.** It looked at the time only as it came back into view.

**Fix.** It also looks every five seconds while it is hidden. A browser may hold timers back, so it looks before every sync too.

**Test.** `TestLong_AWalletLocksWhileItIsStillOutOfView`, in `web`.

**Cost.** A hidden wallet with a lock hands nothing in after two minutes, as the manual says.
