Status: fixed

Found by: the review of 13a9591.

# 407: A busy till ran out of memory

**How it showed.** With 30 days of 20,000 sales and 192 MiB, `payments`, `refund` and `receive` of a second part failed. The wallet read the same lists, and a search also kept every line that answered a request.

**Cause.** The device was handed the whole history as one list.

**Fix.** The device says which lines it wants, and the history sifts one page at a time. A wallet's search keeps only the lines that it shows.

**Test.** `TestLong_ABusyTillsCommandsDoNotHoldItsWholeHistoryInMemory`. The wallet uses the same search, but its memory was not measured.

**Cost.** Time still grows with the history, and `refund` and a second part now read it twice. The test's four commands and its set-up took 52 s on a busy machine.
What still grew is [436](436-memory-that-still-grows.md).

**Second reader.** With a search that holds every page, the test fails as stated. The fix of 421 had brought the harm back by another way, which is [463](463-kept-hand-ins-fill-memory.md).
