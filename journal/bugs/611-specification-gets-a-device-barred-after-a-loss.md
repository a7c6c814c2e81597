Status: fixed

Found by: the outside check, seed 8100019.

# 611: A client that followed the specification was barred after an accepted loss

**How it showed.** In the check from outside, seed 8100019 with `--disaster snapshots_7_together`, an honest device with 1,787 lost spends got `over_grant`, and its last spend was never confirmed.

**The cause.** After a loss a device states all that it has used as its `basis_allowance`. The specification said so only of the first sync, and otherwise that the basis is the standing's allowance.
The first 1,500 entries fitted the old grant, and left an allowance of 111. The check's client stated that with the next 287 entries, which is how a cheat looks. The shipped device always states at least what it has used (`buildOn`), so no member would have met this.

**The fix.** `docs/protocol.md` says it of every segment, and the check's client does so. Nothing that the check demands has changed.

**The test.** The same seed then held, but a seed does not fix the timing, and we did not see whether the case came up again.
`TestTheClientStatesAllThatItUsedAfterALoss` takes the check's client through that very case, with made-up results.

**Cost.** None to the system: no shipped code changed.

**Second reader.** Sound. Only what the client says has changed: an honest device that is barred still breaks `never_framed`.
