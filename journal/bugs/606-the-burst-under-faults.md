Status: open

# 606: The whole burst under faults failed on a busy machine

**How it showed.** At 13a9591 this run failed twice while other work kept the machine busy. At its true rate a fifth of the receipts were not settled in time, and at 2.5 times that rate 68,346 syncs were unfinished too.
With the machine to itself it passed, with 16 s of its 120 to spare.

    bin/tallyline-lab run workloads/reconnect.json --seed 7400002 --fault '{"do":["lie-split"],"at":0,"nodes":[6]}' \
      --fault '{"do":["kill"],"at":60,"for":20}' --fault '{"do":["old-disk"],"at":150,"nodes":[2],"for":20}' \
      --fault '{"do":["pause"],"at":300,"nodes":[0,1,3],"for":40}' --fault '{"do":["partition"],"at":420,"nodes":[0,4,5],"for":40}'

**Cause.** Not shown. The lab was short of processors, but [the way back from a lost quorum](../shared-lines.md) is costly too.

**What was tried.** Nothing yet. The run takes a quarter of an hour, 32 idle cores and 80 GB, and has not been made since the other fixes. [Some of those add to its load](../cost-of-the-fixes.md#not-measured).

**Tests.** None. No failure of it has been made to come every time, so there is nothing to mark as expected to fail.
