Status: fixed

Found by: the simulation's own check, that a seed must repeat exactly.

# 957: A seed of the simulation did not repeat

The fault was in the simulation's build. No node or device was wrong.

**How it showed.** Seed 1 gave one of three logs, which first differed at t=9.81 or at t=19.35. The odds drifted: 80 runs in a row agreed, and then half of the next 48 did not.

**Cause.** Go's `select` goes through its channels in the order of their addresses, and starts each one's timer as it comes to it. Starting a timer draws a random number, which breaks ties,
and first clears stopped timers from the head of the queue. So with two timers in one `select`, their addresses decide which gets which number, and even how many numbers are drawn.
Two runs do not lay out their memory quite alike. A record of every draw and every switch of goroutine showed both differences beginning with one extra draw, in the `select` of the client's `hedge.step`, which has up to five timers.
Every later draw was then another. The leak is as old as the simulation; we did not look for the commit that made seed 1 show it.

**Fix.** In [the edited runtime](../../lab/sim/build_test.go) each channel has a serial number, and `select` sorts by that.

**A second leak.** The simulation's devices read the kernel's uptime, which is real time. They now read virtual time. No difference in a log was traced to this, and it has no test of its own.

**Test.** `TestLong_ASelectTakesTheSameTimerWhereverItsChannelsLie` in `lab/sim` races two timers in two layouts of memory, and fails without the fix.
With both changes, seeds 1 to 30 each gave the same log six times, in folders with names of six lengths, on a busy machine. Seed 1 gave it 32 times more.

**Cost.** A channel is eight bytes larger in the simulation, and seeds have new timings. The shipped code is unchanged.

**What failed on the way.** We first blamed the uptime, but seed 1 varied as much without it. Turning off the kernel's random placing of memory did not help either.
