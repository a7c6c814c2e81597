# Refills really go first

## The problem

With real payments, the whole burst at ded9d1a5 left 57,404 of 200,000 devices with no refill. Look-ups had become slow, which is [another page's subject](history-index.md).
But the documents said that refills go first, so slow look-ups should only have delayed receipts.

## Why refills stopped

| Suspect | Finding |
|---|---|
| **The gate's load** | The cause. [Queries counted as load](one-queue.md), and the gap between new connections grows with the cube of the load. About 80 reads that do not finish bring it to its longest, 64 ms. A node then lets in fifteen callers a second, where the burst brings 48, and five callers in six were payees who had come back only to read. |
| The queue of work | A sync's check always had a turn of its own. But slow look-ups took every ordinary turn, so no order or hand-in could be checked, nor any other query. The new test found that, by hanging. |
| The door's places | A connection whose first request was a read could never be closed for a newcomer. By reading only: the slow pace kept the door from filling, and would no longer have. |
| The devices | A device asked three nodes for a slow read, and asked again for as long as it had signal. |
| Locks, and the index holding back blocks | By reading only: the costly part of a look-up holds neither the ledger's lock nor the index writer's. They compete for processors alone. |

A node cannot tell what a caller in the kernel's queue wants. So whatever slows the door slows refills, and only refills may do it.

## What changed

- Only commands count as load.
- Look-ups get three quarters of the cores at an idle node, and fewer in step with the load, down to one. They always leave a turn for checks.
- A member's query waits five seconds for its turn, and is then told `busy`. The door's pace used to keep that line short. Without a limit, the query at its head would always be one whose caller is about to give up.
- A read keeps its connection's place against newcomers for two seconds.
- In a rush, a device gives up on a read after 20 s, and stays away for half a minute or more. Otherwise it waits in [the lobby](lobby.md), which paces reads in the door's stead.

| Not chosen | Why |
|---|---|
| A fixed number of places for reads, and `busy` beyond it | Three members could fill them with reads that peers are slow to sign. And a refusal sends a device to the next node, so it multiplies handshakes. |
| A second port for reads | Every sync would need two handshakes, and operators another port. |
| Stop all look-ups while refills wait | A till must still hear who is barred, and a committee with no quorum always has refills waiting. |

## The test

`TestLong_ReadsOfEndlessCostHoldUpNoRefill` gives four nodes look-ups that never end, and keeps a thousand reads at one of them. That node's load must stay at 0, and 400 refills over
new connections must each be confirmed at the first try. With queries counted again it fails at once.

We also put a sleep of 0.3 s into each look-up of over 16 receipts, and played 6,000 devices of the burst in 30 s. One run of each, on 12 cores of a busy machine, with nodes 30 ms apart:

| | The wait: median; p99; longest |
|---|---|
| 8af5801a | 22.8 s; 36.0 s; 36.4 s |
| With this change and the lobby | 0.67 s; 2.5 s; 3.5 s |

Neither could settle its receipts in time, at 15 reads a second. Once the rush is over a device no longer gives up on a read, and in the second run it made 14 connections in all.
