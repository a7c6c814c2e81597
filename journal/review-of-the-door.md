# The review of the door

A model that wrote none of it tried to break what decides who gets into a node: the proxies, the pace, the room, and a payee's appointment. The build was f40822ba, on six cores of a busy machine.

## What broke

| Bug | What happened | How it was found |
|---|---|---|
| [3790](bugs/3790-two-liars-passed-a-shop-between-them.md) | Two liars held a shop's receipts for 829 s, where 110 are promised. | Liars whose delays, rounds and last words were drawn at random, in 120 pairs. Seven pairs broke the bound. |
| [3791](bugs/3791-a-member-steered-the-room-by-asking.md) | One member that only asked kept every shop out, or let seven times as many hand-ins in. | A test of the room on virtual time. |
| [3792](bugs/3792-proxies-counted-each-ipv6-address.md) | Both proxies let one IPv6 line take every connection. | The shipped configurations, in front of a real committee. |

Most of 3790 was older than these changes: with the appointment of a6f840cf, the same liars take 675 s. Each earlier test had tried one trick at a time, and the worst needs two. It also needs bad luck, since a device picks its nodes at random.

Our first guess at the fix was 62 s after one denial, which allows for a liar that denies slowly. Of 200 more pairs, one took 114 s. We then tried 192 ways for a single liar, and the slowest took 52.4 s, by dropping what it took. So the bound is 55 s. That is a search and no proof, and it had a quick line.
We thought of counting only different nodes as deniers. But a device that can reach only one full node would then upload to it for ever on a quiet day.

For 3791 we thought of letting no promise put a device off. That would send more of a crowd's uploads in vain, and we could not measure it on the whole federation.

## What held

- **The long tests** of `internal/node`, with those of its folders, and of `cmd/tallyline-lab` all passed at the first try. The lab's and 20 of the node's ran before the fixes, and the rest after the first two.
- **A caller's address.** Neither proxy passed on a forged one, whether it came in a header, in a trailer, after a space or with `Connection`. `HEAD`, `OPTIONS`, an upgrade, `Expect` and paths outside the call left the next caller unharmed.
- **Bad settings.** Ten of twelve stopped the node with a clear error. `null` and a range such as `::ffff:10.0.0.0/120` in `trusted_proxies` are taken, and trust nobody. When a proxy is not trusted, `status` warns, and the node's log names its address.
- **The lab** kept every promise in all the runs below, of `reconnect.json` with nodes 30 ms apart and the first two fixes. In A, one node has `lie-full` and one `lie-trickle`, and others are killed, paused and cut off. In B, one has `lie-full` and `lie-split`, and others are emptied, paused, cut off from a quorum and killed.

| Faults | In front | Seed | Scale; time scale | Wait, p99 | Settled, p99 | Returns | Put off by honest nodes |
|---|---|---|---|---|---|---|---|
| A, starved | nothing | 37901 | 0.005; 0.05 | 75 s | 93 s | 902 | not counted |
| A | nothing | 37901 | 0.005; 0.05 | 1.4 s | 23 s | 61 | not counted |
| A | nginx | 37901 | 0.005; 0.05 | 1.3 s | 28 s | 71 | not counted |
| B | nothing | 37902 | 0.005; 0.05 | 4.3 s | 5.5 s | 52 | not counted |
| B | nginx | 37902 | 0.005; 0.05 | 4.3 s | 36 s | 250 | not counted |
| A | nothing | 37903 | 0.012; 0.04 | 1.4 s | 46 s | 1,051 | at least 643 |
| B | nginx | 37904 | 0.012; 0.04 | 5.5 s | 53 s | 1,947 | at least 1,942 |

The first run shared its cores with the long tests, at a lower priority. Its load came up to 30 s late, and so much of it missed the faults.

## What was only read

- A ticket is used or returned once, and a port keeps about 32. A member's reads can therefore have handshakes beyond the pace, but no command gets past it.
- A caller who hangs up while it has the line's turn costs the next one 10 ms at most.
- The room's weights are whole numbers, so its sums do not drift. Credit stays between minus one hand-in and 256 KiB, and promises fade.
- A block in which a node's only command is a copy, which another node had already sent on, looks very quick. The quickest of eight blocks would believe it. The window would then stay open, though never beyond 2 MiB.
- Signatures of syncs go before look-ups, and a member may use a twentieth of a core. So the look-ups' half of the cores gives a few members nothing.
- The new waits in `connectPatience` begin only once f+1 nodes have been called, and a device still calls each node once at a time. So liars gain no time and no flood from them.

## Tests that were altered

| Test | As strict? |
|---|---|
| The window's growth, over 25 blocks in place of 10 | Not about speed, which no document promises: at 5% a block, it needs 23. It still fails if a window grows unused. |
| 60 crowds in place of 12, no longer expected to fail | Stricter, with the same seeds and limit. Sixty other seeds pass too. It has moved among the long tests. Bug 1500 is still open, and now has no test that is expected to fail. |
| The words that `proof_test.go` awaits | As strict about the screen, in both languages. No test now looks for the hint to point the camera. |
| The new arguments in `room_test.go` and `door_test.go` | Yes. The limits and loads are the same. |
