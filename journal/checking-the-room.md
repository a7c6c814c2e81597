# Checking the room from outside

A model that wrote none of the redesigned sync made this check. [The earlier runs](outside-checks.md) have a page of their own.

## The problem

The promises must hold while nodes fail under a load that makes them put hand-ins off. No outside run showed that. The Python devices skipped the room frame, and once they read it, a full run of the 33 faults had no honest node say "no room" at all.

## How the nodes are made short of room

| Option | Result |
|---|---|
| A build with a smaller window | Not tried, since it would not be the shipped node. |
| Nodes pinned to little CPU | Not tried, since the shortage would then depend on the machine. |
| Slow links, and all payees at once | 18 refusals in one crowd, and none before an upload. The first hand-ins confirmed every log, which ended the shortage. |
| Receipts in six waves, oldest first | 91 refusals in eight crowds, and none in two of those. One Python process cannot fill seven nodes. |
| Most of each wave goes to one node | 495 refusals in eight crowds, from 12 to 107 in each. We kept this. |

The fault now also waits for five refusals, since a storm ends the slow links. The crowds are a part of their own, `outside-crowds`, so the load and the seeds of the other parts are as they were.

## The runs

Two or three ran at once on eight cores of a busy machine. Every doctoring that applied was caught.

| Build | Part and seed | Result |
|---|---|---|
| d6857fc6 | faults, 5400101 | Held, with 166,859 saved spends. 141 showed, as expected. |
| d6857fc6 | snapshots, 5400101 | Held, with 121,001. |
| d6857fc6 | mirror, 5400101 | Held, with 67,606. |
| d6857fc6 | `crowd_proxied` and `no_room`, 5400102 | **Incomplete:** no node refused before an upload. Nothing broke. |
| d6857fc6 | crowds, 5400103 | **Broke `few_are_let_in`** once, which is [bug 3920](bugs/3920-a-stall-is-invited-and-then-put-off.md). **Broke `put_off_settles`** by the check's own fault: it took a member's questions about others' spends for receipts. **Incomplete,** since two crowds met no shortage. |
| d6857fc6 | three crowds, 5400104, not doctored | **Broke `few_are_let_in`** three times, by the same bug. |
| 6c0e2b93, with the fix | crowds, 5400106 | Held, in 12 minutes. Honest nodes refused 495 times and liars 178 times. 4,283 receipts were put off and each settled once, and 13,444 refills were served meanwhile. All 235 queries that brought a few invited hand-ins got in. |
| 6c0e2b93 | faults, 5400105 | Held, in 18 minutes, with 179,351 saved spends. 141 showed. |
| 2c0675d6 | four crowds, 5400107 | Held, with 142 honest refusals. The first crowd had only 6. |
| 2c0675d6 | mirror, 5400108 | Held. |

## What else we saw

- `snapshots.py` waits for a log line with `"checkpoint"` in quotation marks, which no build writes. So each of its four waits lasts the whole 120 s. The ledger is older for it, and we left it, since a shorter wait would lighten the run.
- A crowd's tills first asked any node, however often it had failed them. With two nodes paused, a crowd then took 81 s. They now shun such a node for a minute, and take 26 to 58 s.
- No run fills a node with refills, or has a block large enough for a device to give way. So nothing here checks D58, or the waits of N66.
