Status: fixed

Found by: the review of 13a9591.

# 508: Two releases deleted the only offline copy

**How it showed.** The member took one update while the next was arriving. The wallet then did not open with no signal.

**Cause.** A release that became active deleted every other cache, and the later one counted as installed with nothing kept.

**Fix.** A release deletes nothing while a later one is arriving or waiting, and counts as installed only if its cache has every file.

**Tests.**

- `TestLong_AnUpdateThatIsUsedWhileTheNextArrivesStrandsNobody`
- `TestLong_EachBrowserKeepsTheWalletThroughALostRequestAndTwoReleases`

**Cost.** An old cache may stay until the next release.

**Second reader.** With the fix taken out, its test failed for the stated reason. The rest was only read.
