# The lab: 900,000 real devices on one machine

All figures are from one 32-core machine that was busy with other work (load averages of 75 to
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

## What is left

A timed sync costs the lab about 1.3 ms of CPU on the busy machine, with a flat profile: a quarter is the
TLS handshake, an eighth system calls, and nothing else is large. At 15,000 syncs/s that is over half of
32 cores, so such rates are better measured with shards on other machines. `load_late_ms` shows when
the lab is the limit.
