Status: fixed

Found by: the outside check, seed 8100052.

# 613: The check from outside reported a crash when its shell ended

**How it showed.** Seed 8100052 broke `never_crashes`: a node had ended by SIGHUP, with nothing in its log.

**The cause** was outside the system. The run was in the background, and the shell that began it ended while the check had that node paused. A paused `sleep` that was started in the same way also ended by SIGHUP, and one that was not paused did not.

**The fix.** Both programs start each node as the leader of its own group of processes, with no terminal. The paused `sleep` then lived. Any exit of a node still counts as a crash.

**The test.** `TestNodesAreOutOfTheShellsReach` has each program start a stand-in for a node, and sees that it leads its own group.

**Cost.** None to the system: no shipped code changed.

**Second reader.** Sound: nothing is excused that was not before.
