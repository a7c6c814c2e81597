Status: fixed

Found by: the model that attacked the fixes of 292 and 293, at 5ceb95e7.

# 885: After many payers had no signal, each change at a busy till is slow

This came with the fix of [295](295-the-history-leaves-out-its-newest-sale.md). It costs time, and no wrong answer, so that stays.

**How it shows.** A hundred devices each pay a shop 200 times over a day, and then sync. Each change in its wallet then takes 0.9 to 1.4 s, against under 0.1 s, and a receipt's verdict 4.4 s, against under 2 s. By our reading, it fades over the next 200 sales.

**Cause.** The first screen asks for the newest 200 payments by date, and nearly every page has one of them.

**What was tried.** It was made to read older pages only for the four rows that it lists. This bug's test then passed. But the till notices payments in the same list.
A sale that was followed by 600 older payments and five newer ones was then left out of it, so the till would have gone on asking for what was paid. That was not kept.

**Fix.** The first screen reads the newest 50 rows of [the table of sales](../table-of-sales.md). The till notices a payment by its bill, and no longer looks in that list.

**Test.** `TestTheFirstScreenReadsFewPagesAfterManyPayersHadNoSignal` in `web/internal/wallet`.
