Status: fixed

Found by: a tester, at e5629717.

# 4250: Two exported periods counted twice in hledger, and a refund looked like a sale

**How it showed.** With `include`, hledger refused two periods that follow each other. With two `-f` flags it added the second file's opening balances to the first file's movements. A refund was written as a `spend` with no note.

**Cause.** The opening balances were movements of money.

**Fix.** They are now balance assignments, which add nothing if the period before has been read, so `include` gives the true balances. A refund is written as `refund of 4:2`. `verify` makes a journal again byte for byte, and each release verifies the others' exports of a ledger that it can read, so the new wording starts with version 5 of the rules, and the file's first line says that it has it (4253).

**What is left.** hledger 1.25 works out each `-f` file by itself and then adds them up. So any file that has its true balances when read alone is counted twice in that way. The manual says to use `include`.

**Tests.** `TestAPeriodHasItsOwnDaysBetweenTheBalancesOfThose` and `TestARefundNamesWhatItRefunds`, in `app/export`.
