Status: fixed

Found by: CI, which refused a change when a test ran out of time. A model that studied the failure found the first cause.

# 2001: The wallet fetches its history twice, or not at all

**How it showed.** A new till of an old account said for minutes that older payments were not on the device yet. It asked for 47 or 48 pages where it needed 25.

**Causes.** There were three.

1. The History screen and an idle wallet each had a loop that fetched pages. When both ran, each page came twice, and the member paid for the data.
2. History began to fetch only as it opened. If a sync left a gap a moment later, nothing fetched it until the next quiet sync, 30 to 90 s on. The test's wait had been raised from 90 s to 170 s for this, in the belief that it was by design.
3. One failed page ended the loop, with the same wait.

CI's log cannot tell which of them it met.

**Fix.** `web/static/wallet/older.js` has the only loop. It runs while a screen or an idle wallet wants it. An open screen also gets gaps that appear later, and tries a failed page again after 2 s, then twice as long each time up to a minute, or as soon as a sync works.

**Cost.** A wallet with History open and no signal makes one more failing call a minute. A wallet that is left alone fetches no more than it did.

**Tests.** Both switch off routine syncs, and wait 90 s for each page. Each passed in four copies on two cores under the race detector.

- `TestLong_ANewTillOfAnOldAccountSellsAtOnceAndSearchesOnWithSignal` allows 27 pages, and gets 25. Without the fix it fails at the 28th.
- `TestLong_AnOpenHistoryFetchesANewGapThoughAPageFails` covers the other two causes. Without the fix no page is asked for.
