Status: open

# 606: The whole burst under faults failed on a busy machine

**How it showed.** At 13a9591 this run failed twice while other work kept the machine busy. At its true rate a fifth of the receipts were not settled in time, and at 2.5 times that rate 68,346 syncs were unfinished too.
With the machine to itself it passed, with 16 s of its 120 to spare.

    bin/tallyline-lab run workloads/reconnect.json --seed 7400002 --fault '{"do":["lie-split"],"at":0,"nodes":[6]}' \
      --fault '{"do":["kill"],"at":60,"for":20}' --fault '{"do":["old-disk"],"at":150,"nodes":[2],"for":20}' \
      --fault '{"do":["pause"],"at":300,"nodes":[0,1,3],"for":40}' --fault '{"do":["partition"],"at":420,"nodes":[0,4,5],"for":40}'

**Cause.** Not shown. The lab was short of processors, but the way back from a lost quorum is costly too, as `journal/shared-lines.md` says.

**What was tried.** That run was made once more at 30f4fbb, with the same seed and with the machine to itself. It broke no promise: all 200,000 syncs finished, and all 100,507,673 receipts settled.
The last did so 105 s after the last round, so the margin is as thin as it was, at 15 s of 120. The p99 wait was 43 s, of which the faults account for 40. Honest nodes peaked at 2,179 MiB, and the liar at 3,493.
The lab was full at times even so, and began 230,050 actions late. That shows no more than the first run on an idle machine did. Nothing was changed for this bug, and the run has not been made since that commit.

**Tests.** None. No failure of it has been made to come every time, so there is nothing to mark as expected to fail.
