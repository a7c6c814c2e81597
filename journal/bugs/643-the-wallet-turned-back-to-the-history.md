Status: fixed

Found by: CI.

# 643: The wallet could send a member who had chosen another screen to the history

**How it showed.** `TestLong_TheWalletHasWordsForAWrongClockAndForLostRecords` failed in CI. It had gone to a payment's screen, and found the history.

**Cause.** The screen of a payment that cannot be found leaves for the history, unless the member has left first. But a browser changes the address a moment before it tells the page. A search that failed in that moment replaced the new address.

**Fix.** The screen also looks at the address.

**Tests.** `TestLong_AFailedSearchForAPaymentDoesNotTurnBackAMemberWhoHasMovedOn`. The test that met it had been rewritten to avoid the search, and is as it was again.

**Cost.** None.

**Second reader.** Read only. The screen compares the address just as the router splits it, so a payment that is not found still leads to the history.

**Second reader.** Later, with the fix taken out, its test failed in Chromium: the address ended as `#history`.
