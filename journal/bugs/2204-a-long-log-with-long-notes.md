Status: open

Found by: a model that tested the core.

# 2204: a very long log with long notes is not confirmed at once

**How it shows.** A device has 200,000 unsynced payments, each with a note of 42 letters. Its sync fails with `over_budget` at 184,500, though about 300,000 were promised.
Nothing is lost. By arithmetic the rest are confirmed at two a second, and the device gets no refill until they all are. With notes of 32 letters, 280,000 were confirmed at once.

**Cause.** The budgets come to 10 MiB, which is 300,000 entries only at 35 bytes each. One with a long note takes 57.

**Fix.** None has been tried. Version 3 could allow 20 MiB, which also doubles what any member can add to every archive at once.

**Test.** `TestAVeryLongLogIsConfirmedAtOnceThoughItsNotesAreLong`, in `internal/ledger`, is expected to fail.
