Status: fixed

Found by: the model that wrote the fix of 295.

# 883: The first screen can leave out a sale whose payer's clock was slow

This is what is left of [295](295-the-history-leaves-out-its-newest-sale.md). The history has the sale in its place.

**How it shows.** A till notices a sale whose payer's clock is two hours slow. Then 600 payments that were made an hour ago are confirmed. The sale is the newest, but the first screen does not list it.

**Cause.** The till dates the sale by its own clock, but the first screen chooses pages by their payers' dates.

**What was tried.** The first screen was made to choose pages as the history does, by their latest date of any kind. This bug's test then passed. But after every change it then reads the whole of a batch that has just been confirmed:
104 ms against 20 ms for 2,000 lines, natively on a busy server. That was not kept. A bound on the pages would only move the fault to a larger batch.

**Fix.** [The table of sales](../table-of-sales.md) is in the order of the dates that the screens show, so the first screen reads the same rows as the history.

**Test.** `TestTheFirstScreenListsTheNewestSaleThoughItsPayersClockWasSlow` in `web/internal/wallet`.
