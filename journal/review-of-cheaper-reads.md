# A review of cheaper reads

Someone who did not write them tried to break [cheaper reads](cheaper-reads.md) and [the cheaper core](a-cheaper-core.md), starting from the changes since a6f840cf.

## What broke
- **[Bug 3770](bugs/3770-a-liar-spoils-honest-answers-with-a-batch.md).** A lying peer could spoil an honest node's answer to any query without a salt, by signing it in a batch. The earlier tests had liars who sign wrongly or not at all, and none who signs truly in another form. The lab's liar still has no such lie.
- **No test kept a guess out of a batch.** The code was right. `TestLong_ANodeThatMayGuessSignsEachOfItsAnswersAlone` now fails if a rebuilding node's own vote has a path.
- **`TestFrozenConstantsKeepTheirValues` failed,** since `MaxBatchedAnswers` and `marksEvery` were in neither of its lists. No outcome depends on them.

## What held
The first four rows were tests written for the review, and are not kept.

| What | How it was tried |
|---|---|
| Marks give the heads and parts that a6f840cf gave | 335,220 random cuts, against the old code. They were of 4,500 syncs, packed syncs and hand-ins, and of 12,261 copies with one byte changed that still decode. |
| A command has one verdict, alone or in a batch | 27,000 copies of those commands with one byte changed, each between two good ones. |
| So has a query | 256 signatures with every point of small order in the key and in R, half of them by keys for which anybody can sign. |
| The index misses and repeats no line | 60,600 statements against a model, on 40 seeds, with generations of 1 to 3,000 items, flushes, restarts, crashes and blocks arriving meanwhile. Twenty recent indexes were held to whole ones as they grew backward. |
| The archives, exports and devices of the three releases | `TestFrozen…`, in `e2e`. |
| Mixed committees and old devices | The upgrade story from each release, on seed 1799564861, with the fix of bug 3770. |
| The long tests | Those of `client`, `internal/ledger` and `lab/sim`. `protocol` has none. |

We moved each of the index's three new bounds by one. Its tests of statements caught two. They missed `s.start <= w.low`, which matters only if a generation ends exactly at a walk's lowest posting. `TestAStatementReachesAnIndexsFirstPostingThoughAGenerationEndsThere` now catches it.

These were only read:
- A batch's message has a tag of its own, and leaves and branches begin with different bytes. So neither passes for the other, or for another message.
- A leaf covers the query and its salt, so another member cannot test guesses at it. Proofs and name cards have no salt, and refuse paths.
- Below version 4 a witness with a salt or a path is invalid, as it is for release 3.0.0.
- `carrier` chooses what it chose before. It no longer reads the first receipt's hand-in unless it needs to.
- The changes to amounts, tills' tags, references and the table's buffers give the same bytes.

## Tests that were altered

| Test | Is it as strict? |
|---|---|
| `TestLong_PayeesWhomFiveNodesCouldServe…` | Stricter: it was expected to fail, and must now pass for the same 60 crowds and the same two minutes. It has moved to the long tests. |
| `TestMessagesThatMayLinger…`, in `internal/peer` | Yes. It went with its mechanism, and `TestItemsThatMayLinger…` has the same numbers and a bound on each wait. It counts an outbox's sends, and no longer arrivals over a link. |
| `room_test.go` and `door_test.go` | Yes. They only pass new arguments, with values that keep the old cases. |
| The wallet's `lab_test.go` | Yes. It blanks the random salt, and still compares lengths. |
| `web/trust_test.go` | Yes. Without the change, the liar's own signature would no longer verify. |
| `golden_test.go`, `protocol_test.go`, the vectors and the frozen constants | They only gained lines. |
| `ledgertest` and `clienttest` | Yes. They act as before unless a test uses what is new. |
