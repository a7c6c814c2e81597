Status: fixed

Found by: not recorded. It showed in a trial with a running node.

# 781: A stranger could fill the kernel's listen queues with more than a node's machine has to spare

**How it showed.** The runbook asks for 4 GB, and [a node under attack](../checks-after-the-fixes.md#the-whole-burst-floods-and-two-liars-together) took 3.02 by itself.
One stranger who connected, sent 32 KB and called again filled the queue of a running node within 20 s, and made the kernel hold 1.1 GB more. A node has two public ports, each with its own queue.
We measured the parts, on a machine with far more memory, and saw no node killed.

**Cause.** `deploy/sysctl.conf` made the queue 65,535 long, and Go asks for as much as the machine allows. Each caller in it holds 16 KB of data, and 2.5 KB for its socket.

**Fix.** A node sets each port's queue to 4,096 itself, the peers' too, whatever the machine allows.

**Measured.** Single runs against one idle node, over loopback with packets of 1,500 bytes, in a network namespace that allowed 65,535. The machine's load was 160 to 330.
Each figure is the most that was seen in the kernel's buffers, in samples some 3 s apart.

| The attack, at one port | Read from | Before | After |
|---|---|---|---|
| The four floods of [201](201-memory-beneath-the-parsers.md), from 6,000 callers | `ss -m` | 7 MB | 19 MB |
| 6,100 callers who fill their buffers, and read nothing | `ss -m` | 423 MB | 423 MB, beside the next |
| 400 who send 32 KB, vanish and call again | `/proc/net/sockstat` | 1,096 MB | 92 MB |

`ss` does not list a caller in the queue that has been reset, though the kernel keeps what it sent. `sockstat` counts the whole machine, which had some 10 to 30 MB of other work in it.

So the places took 0.45 GB with their sockets, and would take 0.7 if each held as much as the fullest, 104 KiB. The two queues come to 0.16 GB. With the process that is 3.6 GB, or 3.9 at worst, where it was 6.

**Not measured.** By default Linux keeps TCP's buffers to about 9% of a machine's memory, though by our reading it still takes one packet for each connection, and does not count the sockets.
On 4 GB a stranger's full places would reach that limit, and the node's links to its peers may then be slowed. The limit is the whole machine's, so we could not try it.
Nor did we measure what the kernel keeps for connections that the node has closed while their callers stay silent, which that limit bounds too.
At the peers' port, which is to be behind a firewall, each caller in the queue can hold 128 KiB: 0.5 GB in all.

**Test.** `TestTheDoorAndNotTheMachineSetsTheLengthOfAPortsQueue` fails without the fix.

**Cost.** A caller who finds the queue full tries again a second later, or at another node. In [an earlier run](../one-queue.md) of 50,000 devices at once, a queue of 4,096 gave 2,264 syncs a second, and the long one 2,644.
The figures in [performance.md](../../docs/performance.md) from separate machines had the long queue. The whole burst with floods and two liars had 4,096.

**Second reader.** Without the door's call its test failed. Real nodes, in a namespace that allowed 65,535 and had multipath TCP on, listened with 4,096 at three ports each, and the door's tests of the kernel passed there. The admin port, which is private, keeps the machine's length.
