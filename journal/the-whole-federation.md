# The whole federation, with one visit

## The question

One 32-core machine is full at a tenth of `federation.json`, and more than half of it is busy with the lab. So it cannot answer either of these:

1. **Does this table hold for the whole federation,** now that [one visit settles everything](one-visit.md)? The nodes are seven, with 8 cores and 1 Gbit/s each, in three sites 30 ms apart. One lies throughout, and one loses power at the peak.
2. **What limits nodes that have machines of their own?**

| | Target |
|---|---|
| Informed, p99 | 5 s |
| Every vendor informed | 15 s |
| All of a device's receipts settled, p99 | 120 s |
| The last receipt, after the end | 30 s |
| A node's memory | 8 GiB |
| Promises | all, by the lab's checker |

## The fewest machines

[Five earlier runs](full-size.md) found that twelve machines of 8 cores were too few for the devices, and that eighteen were enough. So this run has seven nodes, eighteen machines for devices and a desk.
