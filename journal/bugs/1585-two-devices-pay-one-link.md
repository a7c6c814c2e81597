Status: fixed

Found by: a model that reviewed the work, with the real programs.

# 1585: Two devices with signal pay one link

Sync two devices of one account, pay a link from one, and then from the other. It gave no warning within ten minutes of its sync, nor at any time if it had been the only device then.

**Cause.** A device guessed from its last sync that it had heard of every payment. And the command line left a link's payment unsent, so no other device could have heard of it.

**Fix.** The guess is gone. With signal, a device reads the statement back to the bill's date before it pays, and hands its own payment over at once. With none, any bill over ten minutes old is in doubt.

**Test.** `TestTwoDevicesWithSignalPayALinkOnce`, and the two transcripts about links in `member/testdata/bills.txt`.
