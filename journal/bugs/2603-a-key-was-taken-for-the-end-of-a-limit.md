Status: fixed

Found by: the model that fixed the ledger's rules, when two tests of imports failed now and then.

# 2603: A member's key was taken for the end of a limit

**How it showed.** An import refused a limit of 1 before a key that began with three digits, as in `1,195d88b0…`. The first fix of [2545](2545-some-cut-amounts-are-still-paid.md) would have refused nearly half of all keys after a whole limit.

**Cause.** Any letters after the digits counted as a remark after an amount.

**Fix.** Digits that begin a key or an address for mail are no part of an amount.

**Cost.** None is known.

**Test.** `TestNumbersSideBySideAreReadIfTheRestOfTheFileExplainsThem`, in `app/table`.
