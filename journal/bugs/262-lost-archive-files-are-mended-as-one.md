Status: fixed

Found by: the model that tested the core, at c0794c05.

# 262: Several lost archive files were mended as one, in memory

**How it showed.** A node that had lost 640 MiB of old archive files took 2 to 2.5 GB to mend them, and a crash kept none of the work. By extrapolation it could not start in 4 GB once it had lost a little over 1 GB. Nothing was lost, and no answer was wrong.

**Cause.** The archive knows its files only by their names, so all that was lost counted as part of the file before it. A mend built that whole, and wrote it at the end.

**Fix.** Once a mend is past all that the old file held, it ends the file at about 20 MiB, makes it durable, and goes on in a new one.

**Tests.** `TestManyLostVolumesAreMendedOneAtATimeThoughThePowerFails`.

**Cost.** The new files need not have the old names, so certificates that lay beside the lost ones are no longer found. That was so before, and any later certificate proves the same blocks.

**Tester.** With the finder's script on real nodes, mending about 630 MiB took 221 and 246 MiB of memory, where it had taken over 2,000, and no file passed 20 MiB; under a limit of 1,024 MiB, 450 MiB came back in one start. Eight more rounds under load each lost 7 to 11 files, cut or damaged another, and killed the node six times as it started or mended: the archive always came back, and passed its audit at the end. The test fails without the fix, with 39 blocks in one file.
