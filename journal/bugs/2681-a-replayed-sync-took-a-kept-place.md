Status: fixed

Found by: a model that read the argument of [251](251-thousands-of-networks-keep-a-sync-out.md) again.

# 2681: A replayed sync took its device's kept place

**How it showed.** We found it by reading, and showed it only in a test of admission. The door keeps places for the address from which each device last synced.
Anybody with a copy of the archive could send a device's old sync again. That gave the sender's address those places, and took them from the device's own.

**Cause.** Every sync that was answered vouched for its caller's address, though it changed nothing.

**Fix.** Only a sync that would change the ledger vouches. A lying node can still pass a new sync on as its own, if the device gives it one or while it is being sequenced.

**Cost.** A copy that a device sends to a second node vouches for nothing there, if the first has had it applied by then.

**Test.** `TestOnlyANewSyncShowsWhereItsDeviceIs`, in `internal/node/admission`.
