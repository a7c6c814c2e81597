Status: fixed

Found by: a model that followed up a tester's lead.

# 2921: `committee recover` said "Try again" for a lost handover

**How it showed.** All nodes were put back to disks from before a handover, but one still had its certificate, and told the others. The draft then said, each time, "fetching blocks, or waiting for peers. Try again, or leave a node out". Neither could help.

**Cause.** The draft pointed to the runbook only if the nodes had not heard of the handover. These had heard of it, and lacked its block.

**Fix.** The draft also compares the nodes' heights with the handover's. If more than f are below it, and at most f are not, it says so, and names the runbook's section in case their heights do not rise. One survey cannot tell a lost block from one that a mirror is still bringing.

**Cost.** None. Only the words of a refusal change, and f liars cannot bring them about by themselves.

**Test.** `TestLong_AStewardIsToldOfALostHandoverThatTheNodesHaveHeardOf`, in `e2e`.
