Status: fixed

Found by: a tester, who put `serve` behind a relay of 100 kbit/s.

# 3160: A shop on a slow line never heard that its bill was paid

**How it showed.** A bill was paid while the service was off, and 2,500 payments followed. At 400 kbit/s or less the bill stayed `open` for good, and the status said that the device had synced.

**Cause.** History came in pages of 2,000 lines, whatever the line, at over 200 bytes each. A page took longer than the service would wait, so it began again. The status counted the refill alone.

**Fix.** Lines are deflated, a page is one step of the line, and `synced` moves on only once nothing is missing. [The journal](../history-on-thin-lines.md) has the numbers.

**Tests.** `TestHistoryComesFromOneNodeInPagesThatTheLineCarriesAndEachIsKept` and `TestAStatementComesInPagesThatTheLineCarries`, in `client`, and `TestAServiceThatLacksLinesSaysHowFarItIsAndNotThatItHasSynced`, in `app/shop`.
