Status: fixed

Found by: a model that tested the clients.

# 2242: a move that was killed near its end said that there was no device

**How it showed.** The device was whole in its new folder, but running `device move` again advised adding a new one.

**Cause.** The command read the charter from the old folder, where the first try had deleted it.

**Fix.** It takes the charter from the new folder then, and finishes tidying. If nothing is left of the old folder, it says that the move has finished. The charter's handovers move too.

**Test.** `TestAMoveThatIsCutOffWhileItTidiesUpCanBeRepeated`, in `cmd/tallyline`.

**Cost.** None.
