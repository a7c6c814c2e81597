# The lab: 900,000 real devices on one machine

Unless it says otherwise, figures are from one 32-core machine that was busy with other work (load averages of 75 to
200), in single runs. They are for comparing, not for quoting.

## The problem

The number that matters is a tail, and a load generator can flatter a tail in many ways: by waiting
for the committee before it sends more, by keeping connections open, by replacing the device with
something cheaper, or by leaving out what never finished. So the lab runs the real device and client,
starts each round when it is due, opens a fresh connection for each, and counts an unfinished sync
as infinite. The question was how to afford that for 900,000 devices and 100 million spends.

## Choices

**Draws are named, not sequenced.** Each comes from a stream seeded by what it is for (event, account,
slot, round, action). One generator for the run would make draws depend on timing; one for each device
would make them depend on the order in which its rounds overlap. With names, nothing has to be stored:
a shard on another machine, or a process with one device, works out its own part, and the report
draws the 100 million spends again when it needs them.

**`refused_affordable` is worked out afterwards.** It needs each account's income, which is in other
shards. A table shared between processes would have served one machine only. Shards keep just the time
of each spend action and which spends were refused, and the report replays them against one ideal purse
for each account. That purse counts income as soon as it is saved, before anyone could know of it, which
is the reading least kind to Tallyline.

**One kind of worker.** A process may open 20,000 files here, so one process could not do. The same
worker plays a sixteenth of a run, part of a shard, or a single device with files of its own.

**Links are shaped in the process**, not with the kernel's queueing disciplines, which need root and
cannot give 200,000 devices each a cap of its own. The price is no packet loss and no slow start.

**Link limits outlast the last round by 5 s.** Ending them exactly then would measure a crowd that falls
due in one second over perfect links.

## What went wrong

**Set-up hedged against itself.** Set-up keeps 4,096 syncs under way, so each took longer than the
client's half second of patience, and was sent again to more nodes. 90,000 syncs took 68 s, beside a
second such run. With hedging off for untimed syncs they took 14 s.

**60% of a worker's CPU in set-up went on the same five signatures.** Every device in a block verifies
the same votes. A roster can now remember good votes (`Roster.Remembering`). A real phone has a CPU of
its own, so this takes about 0.3 ms off a wait that it would otherwise have; the report says so. After
both changes the full set-up (300,000 accounts, 900,000 syncs, 100 million spends) took 102 s.

**The lab ran the machine out of memory.** We had sized it for a committee that keeps up: 15,000 syncs/s
for 0.2 s each is 3,000 connections. In the first full 60 s burst the committee fell behind. A waiting
device then hedged until it had a connection to all seven nodes, at 75 KiB each, a worker reached 7 GB,
and the kernel killed it. Now each worker admits only as many devices as it could give seven
connections, and the report says how many it held back. The same experiment showed a fault in the client:
over a 14 s stall, a device with a 3 KB log uploaded 62 KB.

**Evidence lengthened the fault.** Asking a frozen node for its height takes the whole timeout, so a
pause lasted 0.3 s too long. The question is now put just before the end.

## The soak

Its very first seed killed two honest nodes: the engine answered a peer out of a block store that it
had just closed. At 5999868, 200 of seeds 1 to 204 passed. The other four never started, because the
ports that we picked were among those that those machines give to outgoing connections; they passed at
21c7475, with lower ports. Two earlier failures were a false alarm ([checker.md](checker.md)).

## A miss: 15,000 syncs/s on one machine

The aim was to run `crowd.json` in 60 s with everything on one machine. On a quiet one, with 32 cores, at
239ba6d and its parent, `--scale 0.2`, three runs each, nothing refused and no promise broken:

| Offered | p99 wait | `load_late_ms` | The lab's CPU a sync | Seven nodes' CPU a sync |
|---|---|---|---|---|
| 7,500/s | 399 ms, 480 ms, 14.7 s | 15, 17, 2,009 | 1.5, 1.4, 2.4 ms | 1.9, 1.9, 2.5 ms |
| 15,000/s | 19, 23, 36 s | 2,581 and more | 2.3 to 3.9 ms | 2.3 to 3.2 ms |

At 3.3 ms in all, the machine is full at about 9,500 a second, and the nodes alone would need 28 cores
at 15,000. The third run at 7,500/s, in which the machine's own CPUs were kept waiting most, shows how
little slack there is: once syncs are late they are sent twice, and cost more.

The lab's profile is flat: a quarter is the TLS handshake, an eighth system calls, and nothing else is
large. We guessed that link shaping and idle threads were a fair part of it. With no shaping at all a
sync cost 1.13 ms, and with one to five threads a worker 1.03 to 1.25 ms, which is within the noise. So
such rates need shards on other machines, and `load_late_ms` shows when the lab is the limit.
