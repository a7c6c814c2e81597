Status: fixed

Found by: a model that ran `make check-outside SEED=9300417`.

# 2070: The outside check's clock kills a node

**How it showed.** A node died with `unexpected fault address`, at the start of a page of memory, as clocks were being changed. That broke `never_crashes`.

**Cause.** The fault was the check's, and no shipped program has it. Its build `clocks` maps a file, and reads it whenever it asks the time. A node goes on running that build after the fault ends.
When a later fault chose the same node, `Clock` emptied the file and wrote it again. A read in between is past the file's end, and the kernel ends the process with a bus error.

A short Go program that maps the file in the same way died with the same message when `Clock` was made again and again. With the fix it lives.

**Fix.** `Clock` never shortens the file. The check's faults, seeds and demands are unchanged, and the fix costs nothing.

**Test.** `TestANewClockKillsNoProcessThatHasTheOld` in `checks`. Without the fix, its reader died of a bus error in three runs of three.
