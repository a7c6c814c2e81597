Status: fixed

Found by: a browser test that failed on a crowded machine.

# 4020: On a poor line, the wallet's search stopped early

**How it showed.** A search of the payments that only the nodes keep offered *Search further back* before it had reached a sale that was at most 4,000 lines further on. It said truly how far it had come, so nothing was wrong, but a member had to press more often. No release had this.

**Cause.** The search asked after five pages, which had been 10,000 lines. Since [a page follows the line](../history-on-thin-lines.md), it can be as short as 57, and the first five then have 1,800. We inferred this from the lengths of other pages in the test's log.

**Fix.** The search counts lines, and asks after 10,000 on any line. The test that failed is unchanged.

**Test.** `TestLong_ASearchGoesAsFarBackOnAPoorLineAsOnAGoodOne`, in `web`.
