Status: fixed

Found by: the review of 13a9591.

# 208: a stranger's queries are decoded, and held uncounted

**How it showed.** A query that names a height yet to come waits for 2 s before its key is looked at, since the key may be that new. Decoded, it takes up to eight times its length.
6,000 callers took a node with an empty ledger to 2,283 MiB.

**Fix.** What a query takes once decoded is charged to [the door's budget](201-memory-beneath-the-parsers.md), within the turn in which it is decoded. The same flood then reached 869 MiB.

**Tests.** `TestLong_AStrangersQueriesCannotFillANodesMemory`, `TestAQueryIsChargedForWhatDecodingItAllocates`.

**Cost.** An update that asks about many thousands of spends counts as a large request, and may be closed first when the budget runs short.

**Second reader.** Both tests passed with the charge taken out: the flood then reached 1,171 MiB, since the budget of 201 counts its padding. `TestAQueryThatWaitsIsChargedToTheDoorsBudget` is new, and fails without it.
