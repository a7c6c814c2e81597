Status: fixed

Found by: running eight copies of a browser test side by side, for [bug 3900](3900-webkits-two-pages.md).

# 3901: A test's phone kept a block of ports for every start of its browser

**How it showed.** 6 of 32 runs failed with "no block of 100 ports is free on this machine".

**Cause.** Each start of Firefox or WebKit reserved a block for its remote control, until the test ended. The test of damage starts each of them 16 times, and all the tests on a machine share 82 blocks. Any test that starts a committee could have failed for it.

**Fix.** The block is given back when the browser is killed. Then 0 of 32 runs failed, with 20 starts in each where there had been 13. No test guards this.
