# The lobby's last figures

The manual gave these for the burst and the federation, until [one visit](one-visit.md) replaced the lobby.

## The burst

The whole burst kept every promise in this single run, at 7092fc64.

| | Target | Measured |
|---|---|---|
| The wait | 600 ms | 429 ms |
| Until informed | 1 s | 670 ms |
| Connections for each device | 3 | 2.66 |
| A node's memory | 3 GiB | 1.62 GiB |
| The last device's new statement lines, after the burst | | 85 s |
| Bytes that a device sends | | 26 KB |

The last receipt is late because every device must read once more at the end, which fills the machine.

    bin/tallyline-lab run workloads/reconnect.json --node-rtt 30ms --seed 940229

This takes 17 minutes, about 90 GB of memory and 30 GB of disk. `make bench` runs the other benchmarks.

At c82abb43, it also kept every promise with one node lying, and another dead from the second minute on. In that single run the wait was 947 ms, devices were informed in 1.05 s, and the last receipt settled after 63 s. The dead node was ready 98 s after it was started again.

    bin/tallyline-lab run workloads/reconnect.json --node-rtt 30ms --seed 8561203 \
        --fault '{"do": ["kill"], "at": 120, "nodes": [5]}' --fault '{"do": ["lie-slow"], "at": 0, "nodes": [6]}'

## Sudden crowds

[`federation.json`](../workloads/federation.json) brings a million devices of 3 million members in waves. A tenth of it ran three times at 7092fc64, at its true rate, with one node dead and one lying.
The wait was 6.7, 6.3 and 10.6 s, since the first wave comes faster than the machine serves it. The last receipt settled after 28.7, 28.7 and 29.5 s, and its target is 30. Other work slowed the host in the third run.

    bin/tallyline-lab run workloads/federation.json --node-rtt 30ms --scale 0.1 --time-scale 0.1 --seed 77201 \
        --fault '{"do": ["kill"], "at": 0, "nodes": [5]}' --fault '{"do": ["lie-slow"], "at": 0, "nodes": [6]}'

Three tenths are more than the machine can offer on time, so many devices began late. At c82abb43, that kept every promise in [two of three runs on one seed](the-main-job-under-faults.md), with the same faults, and the last receipt settled after about 100 s. **In the other, 0.5% of receipts were still open** after the 120 s that the lab allows. Release 2.0.0 left 11 to 22% open in all three.

