Status: fixed

Found by: `TestTheWalletAsksForAnUpdateInEachLanguage`, which failed once on a very busy machine.

# 867: A wallet that was outdated as it opened did not look for a new release for ten minutes

**How it showed.** The wallet said that it was outdated, and the test waited in vain for it to look for a new release. No money was at risk.

**Cause.** If the wallet learnt that before the browser had registered its service worker, it had nothing to look with, but still noted the look as made.

**Fix.** It notes only a look that it makes. Registering then brings one about.

**Tests.** `TestLong_AWalletThatIsOutdatedAsItOpensLooksForANewRelease`.

**Cost.** None.

**Tester.** A tester who wrote none of the fix read it, and ran its test in Chromium at 62f222b1. The test passes, and fails with the fix taken out; the test that first showed the bug passes unchanged. No real release was published to try it further.
