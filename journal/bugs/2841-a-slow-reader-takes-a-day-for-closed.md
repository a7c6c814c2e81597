Status: fixed

Found by: a model that tested the product, as a lead that another model then reproduced.

# 2841: The statement of a day that has ended changes if its reader's clock is slow

**How it showed.** In a test, a period had ended, though neither the newest block nor the reader's clock said so. Its statement came at once, and then gained a line.

**Cause.** The fix of 2056 waited for the close only if the reader's clock had passed the period's end.

**Fix.** The reader also waits if the newest block is dated within 65 seconds of that end. A working committee's newest block is never older. After an outage, no command is given a time that is over a minute old.

**Cost.** A statement or an export that is asked for in the last minute of its period waits for the close too, for about two minutes at most. One with a later end asks the nodes for their heights once more.

**Tests.** `TestAnExtractWaitsForTheCloseThoughTheReadersClockIsSlow`.
