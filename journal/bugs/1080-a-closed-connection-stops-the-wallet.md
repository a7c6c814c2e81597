Status: fixed

Found by: a trial of what phones do to a page.

# 1080: The wallet stops when the browser closes its connection to the database

**How it shows.** iOS closes a page's connection to IndexedDB in the background. Every step then said that the storage had failed, and told the member to free some space. Only a reload cured it, and an installed app has no button for that.

**Cause.** The wallet opened its database once.

**Fix.** `web/static/common/connection.js` tries a failed read once more on a new connection, and does the same for a write that could not begin. It never repeats a write that began. Opening again never creates the database, and each list is then read afresh, since another tab may have erased the wallet or made a new one.

**Tests.** `TestLong_TheWalletGoesOnWhenTheBrowserClosesItsConnection` and `TestLong_ADatabaseThatWasErasedWhileItsConnectionWasLostIsNotMadeAgain`, in `web`. They imitate the loss in Chromium; no iPhone was tried.
