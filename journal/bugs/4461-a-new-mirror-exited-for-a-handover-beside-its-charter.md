Status: fixed

Found by: a tester, at 24e3d881.

# 4461: A new mirror exited for a lost handover beside its charter

**How it showed.** The stewards accepted a loss that took a handover with it. A mirror followed into a new folder, with a `charter.json.handovers` from before the loss. It fetched some true blocks and exited with `rolled_back`, at every start.

**Cause.** It is also on e5629717, and the fix of 4301 missed it. When a block of the archive was not the handover that the mirror had been told of, it blamed the archive. It asked the nodes which handover they follow only after 40 s.

**Fix.** Before it exits for any such disagreement, a mirror asks the nodes. If more than f follow another handover, in the place of one whose block it does not have, it turns to theirs. A handover counts as held only if the archive has its very block, and not merely a block at its height.

**Test.** `TestLong_ANewMirrorFollowsThoughItsCharterCameWithALostHandover`, in `internal/node`.

**Cost.** A mirror that does hold lost blocks exits one round of calls later. Once the mirror has saved the true handover, a start with the old file is refused, as before, with "the folder's handovers are not those beside the charter". Its keeper must then replace that file.
