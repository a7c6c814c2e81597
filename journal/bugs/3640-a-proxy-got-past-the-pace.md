Status: fixed

Found by: the review of the sync at 00f66016, with a real nginx.

# 3640: A proxy's pooled connections got past the pace

**How it showed.** A full node that should let in 15 syncs a second let in 1,520 behind nginx with an `upstream` block. Every caller also had the proxy's address, so no limit by network protected anybody. Any program that kept its connection got past the pace in the same way.

**Cause.** The pace was applied to `accept`, and the door knew a caller only by its socket.

**Fix.** Each command that adds to the load passes the pace once, and a trusted proxy's requests come through the door one by one, each as its own caller. See [Machines in front](../proxies.md).

**Test.** `TestEachRefillPassesThePaceOnceOnANewConnectionOrAnOldOne`, `TestOnlyACommandThatAddsToTheLoadWaitsForThePace`, and those in `lab/proxy`, which run both programs.

**Cost.** A command that has waited in line is looked up in the ledger a second time.
