Status: fixed

Found by: a tester, at 0442c302.

# 4441: `serve` took dead connections for no signal

**How it showed.** A router forgot its connections, while new ones worked at once. `serve` then paid 6 of 12 confirmed requests again, and refused the rest with `unavailable`. The bug is also on e5629717.

**Cause.** The check used the connections that were open, and nothing called those nodes afresh in time.

**Fix.** If a check that began with open connections has no answer after a quarter of its wait, it drops the idle ones and asks on new ones as well. The first question goes on, so a slow line loses nothing. A browser hides its connections, so the wallet cannot do this.

**Cost.** A slow check in `serve` makes up to seven more handshakes. With no signal it waits no longer than before.

**Test.** `TestDeadConnectionsAreNotTakenForNoSignal`, in `member`.
