Status: fixed

Found by: a tester, at 0442c302. It is older than this round, and the fix of [bug 4190](4190-a-repeated-order-kept-its-secret.md) missed it.

# 4423: A key outlives a removal or a dismissal if the clerk runs a steward's command

**How it showed.** A steward began `account open`, the clerk ran it again and was dismissed, and the stewards finished it with the old key. Under version 4, the clerk also finished a removed steward's command with that steward's key. Each time, whoever had left spent 1,000.00.

**Cause.** The clerk was recorded only on drafting. And only an order with that record had its custody checked before it was sent.

**Fix.** The clerk is recorded on every run, so both are checked. Under version 4 the old key's proposal may still wait, and the command then fails with `key_seen` until its signers withdraw. The clerk's `--number`, which the ledger always refused, is refused before any file is read.

**Tests.** `TestLong_AKeyIsReplacedWhoeverBeganTheCommandThatTheClerkRuns` and `TestLong_AKeyThatIsInUseStaysWhenTheClerkRunsItsCommandAfterARemoval`, in `e2e`.

**Cost.** One more write and one more query when the clerk runs a command again.
