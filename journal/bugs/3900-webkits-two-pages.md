Status: fixed

Found by: CI.

# 3900: The tests' control of WebKit called a page that was gone

**How it showed.** `TestLong_RandomDamageToEachBrowsersStoreOfPagesLosesNothing/WebKit` waited in vain for the wallet, and WebKit answered every call with "Missing target for given targetId". The test passed most times. We first suspected that a damaged store had crashed the browser. It had not, and the wallet is not at fault: the same happens on a phone with an empty disk.

**Cause.** WebKit starts with a blank page. The site's `Cross-Origin-Opener-Policy` makes it load the wallet in a second page, in another process. That page is provisional for some tenths of a second. It then takes over the tab, and the first is destroyed.

Our control called whichever page had been announced last. It usually connects before the second page exists, and then that is right. If it connects while both exist, WebKit announces the provisional one first:

    Target.targetCreated               page-14, provisional
    Target.targetCreated               page-8
    Target.didCommitProvisionalTarget  page-8 to page-14
    Target.targetDestroyed             page-8

The control then kept `page-8` for ever. If a call was under way as that page went, no answer came, and the test failed with a timeout in place of the refusal.

It takes a test process that is slow while the browser is not, as under the race detector among many other tests. Crowding the cores slows both, and did not show it. Every test that opens WebKit had the fault. This one opens it 16 times. Firefox's control names the tab, and not the page, so it has no such fault.

**Fix.** The control passes over a provisional page, and changes pages when WebKit says that one has taken over. It then stops waiting for the old page's answer, and the caller asks again. We did not choose to call the provisional page at once, since a load that is cancelled would leave the control with a dead page again.

**Counts.** All are under the race detector, on six cores.

| How it was run | Before | After |
| --- | --- | --- |
| Six copies of a loop that opens WebKit | 0 of 156 starts failed | not run |
| That loop, with a random wait of up to 1.5 s before the control connects | 10 of 56 starts | 0 of 193 |
| The test itself, with its process stopped for 0.3 s of every 0.5 s | 2 of 5 runs | 0 of 5 |

**What is not explained.** Two more starts of that loop, one before the fix and one after, stayed on the blank page, with no second page announced. The loop then waited for only 20 s, where the tests wait for 90. We added a record of the requests and the browser's threads, and it did not happen again in 1,100 starts.

**Test.** `TestWebKitsControlFollowsTheTabToItsNewPage`, in `web/internal/browsertest`, plays those events in both orders.
