Status: fixed

Found by: a model that tested the operator's tools.

# 2602: Three equal subtotals opened accounts

**How it showed.** A list had three pages of 25 members with one limit, each ending in a row like `Page 1,12500.00`. Each such row opened an account. So did a last row `Suma general` whose sum was out of date.

**Cause.** A limit that three rows share was taken for a usual one, even if all three were subtotals. That came from the fix of [2542](2542-a-looser-reader-let-wrong-files-through.md).

**Fix.** A row that is worded as a total vouches for no other. A list whose groups each end in their sum is refused whatever those rows are called, if the sums are over twice any member's limit. `Suma general` is a footer again.

**Cost.** None is known.

**Tests.** `TestEqualSubtotalsDoNotVouchForEachOther` and `TestAFooterOrAStaleSubtotalOpensNoAccount`, in `app/steward`.
