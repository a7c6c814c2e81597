Status: fixed

Found by: a model that tested the core.

# 2204: a very long log with long notes is not confirmed at once

**How it shows.** A device has 200,000 unsynced payments, each with a note of 42 letters. Its sync fails with `over_budget` at 184,500, though about 300,000 were promised.
Nothing is lost. By arithmetic the rest are confirmed at two a second, and the device gets no refill until they all are. With notes of 32 letters, 280,000 were confirmed at once.

**Cause.** The budgets come to 10 MiB, which is 300,000 entries only at 35 bytes each. One with a long note takes 57.

**Fix.** Under version 3, a full segment takes at most a 200th of the account's budget for long logs. So that budget holds 300,000 payments, whatever their notes. Raising it to 20 MiB would have given as much room to logs that do not need it.

**Cost.** With the largest entries, that budget lets an account add about 25 MB to every archive at once, where it allowed 8 MiB. It still takes 24 days to come back.

**Test.** `TestAVeryLongLogIsConfirmedAtOnceThoughItsNotesAreLong`, in `internal/ledger`.
