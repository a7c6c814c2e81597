Status: limit

Found by: a tester, at e5629717.

# 4200: The same members' balances come twice from a list in which most names and balances have changed

**How it shows.** A list has brought its balances. Somebody writes it out again with no old numbers, with most names spelt another way, and with most balances changed by different amounts. The stewards import it under a new `--ref`, which says that it is from other books. Each member gets a second account and balance.

**Why no program can fix it.** A cooperative that joins could hand in those very bytes, with the same `--ref`. Whatever is given the same file, the same flags and the same ledger gives the same answer, so it must take both or refuse both. To refuse both is to refuse all further books. Each comparison ([2820](2820-a-new-reference-brought-balances-again.md), [4199](4199-a-flat-fee-hid-the-same-books.md)) only moves the line. Old numbers that are kept tell the two apart.

**Test.** `TestTheSameMembersNeverBringBalancesTwice`, in `app/steward`, is expected to fail.
