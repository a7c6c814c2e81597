Status: fixed

Found by: a model, as second reader of the fix of 242.

# 243: A long sync is closed for memory before a flood's uploads

**How it showed.** In a test of the door on virtual time, 1,500 uploads from as many networks had borrowed all the memory, and 96 idle callers shared an honest device's address. Its sync was closed as it passed 64 KiB.
The lab's `stalled-uploads` is of that shape, and its honest sync is 67 KB. So this may be what failed in CI before the fix of [242](242-stalled-uploads-close-a-slow-sync.md); that is not shown.

**Cause.** That fix spared a sync only up to 64 KiB. Beyond that it ranked with the borrowers, of which the most crowded network's went first.

**Fix.** While more than an eighth of the budget is held by borrowers, none that is within its own memory is closed unless it has stalled. Who is asking for memory no longer matters.

**Test.** `TestTheLargestSyncIsNotClosedForMemoryWhileAFloodHasBorrowedIt`, which failed before. The test of 242 calls the function by its new name, and demands the same.

**Cost.** When memory is short, honest requests and replies of over 128 KiB can count on only 64 MiB together against a crowded network's uploads.

**Second reader.** The test fails if a crowded network gives way however much is borrowed. Reading found nothing more.
