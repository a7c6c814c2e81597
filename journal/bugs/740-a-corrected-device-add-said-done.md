Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 740: `device add` said that it was done, when an earlier try had done something else

**How it showed.** `device add` timed out with three nodes paused, and took effect later. The member ran it again with a flag that they had forgotten, and it exited 0.
With `--replace`, the stolen phone was still in use, won a new grant and paid 90.00. With `--receive-only`, so did the staff's till. That happened all three times that the first try took effect, and never without a first try.

**Cause.** The ledger refuses the second order whole, with `already_enrolled`. The client took that for "an earlier try of this worked", and only looked for its key. The command line compared the account with what was asked on its other two paths, and not on this one.

**Fix.** That comparison is now the client's, `NewDevice.Undone`, and all three paths use it. If the account lacks anything that was asked, the command fails with `already_enrolled`, says what is lacking and how to go on, and leaves the folder unjoined.
The wallet saves its choices before its first try, so they cannot differ.

**Tests.** `TestAnEnrolmentIsNotCalledDoneIfAnEarlierTryDidSomethingElse`, whose four cases all fail without the fix. The tester's script now gets exit 1 for both flags.

**Cost.** None in speed or format. The command does not make up for the earlier try: the member must report the old device lost, or replace the till.

**Tester.** A second tester reran the case on seven real nodes, with three paused, and both flags now give exit 1. Eleven more cases of a second try held, among them `--replace all`, a dropped `--receive-only`, a mistyped or foreign number, and a device that was reported lost between the tries; the test's four cases fail with the fix taken out. After "report it lost, and add a new one", the same folder answers `not_allowed`, and neither message says to use a new folder.
