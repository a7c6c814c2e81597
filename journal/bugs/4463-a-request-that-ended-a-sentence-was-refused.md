Status: fixed

Found by: a tester, at 24e3d881.

# 4463: A request that ended a sentence was refused

**How it showed.** A request with a full stop after it, as in `&at=29993320.`, failed with `bad_invoice`.

**Cause.** It came from the fix of [4310](4310-a-damaged-request-was-paid-beside-its-bill.md), and is not on e5629717, which paid the bill and dropped the date. The date is the last option of a request with no note, and the check covers it.

**Fix.** Whatever follows the last digit of `at` is dropped before the date is read and checked.

**Test.** `TestARequestMayEndASentence`, in `member`.
