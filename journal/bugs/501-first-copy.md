Status: fixed

Found by: the review of 13a9591.

# 501: One lost request left a wallet that would not open with no signal

**How it showed.** One file was lost in the first load. The member joined, read "even with no signal", and could not open the wallet without it.

**Cause.** A first install that fails leaves no service worker, and the page never registered one again.

**Fix.** The page asks the service worker whether its cache has every file, and registers or mends until it has, after 5 s and then up to a minute apart. Until then the first screen and the till warn, and nothing says "even with no signal". The same check finds a file that the cache has lost.

**Tests.**

- `TestLong_OneLostRequestInTheFirstLoadDoesNotKeepTheWalletFromOpeningOffline`
- `TestLong_AWalletSaysThatItOpensWithNoSignalOnlyWhileItDoes`
- `TestLong_EachBrowserKeepsTheWalletThroughALostRequestAndTwoReleases`

**Cost.** The cache is listed each time that the wallet opens.

**Second reader.** With the fix taken out, its test failed for the stated reason. The retry loop was read, and nothing was found.
