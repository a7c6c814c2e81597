Status: fixed

Found by: the lab's checker, in [runs of an overloaded committee](../payees-on-one-machine.md).

# 2680: A sync that failed halfway said that there was no news

**How it showed.** Seven runs broke `true_news`, up to 91 times: "device 13189 read 0 lines from height 0 to 945, where the history has 35".

**Cause.** In a rush, a sync reads the account without its news. If that answer shows that the rush is over, the sync reads again for the news. When that second read failed, `Exchange` returned its error with the first answer, but with `Lines` set as if that answer had brought the news.
The device stored nothing wrong, and its next sync fetches the lines. Only a program that used `Lines` beside an error was misled, as the lab does.

**Fix.** `Lines` is 0 unless the news was read. Six overloaded runs with the fix kept that promise.

**Cost.** None.

**Test.** `TestASyncThatLosesSignalBeforeItsNewsDoesNotSayThatThereIsNone`, in `client`.
