# History on thin lines

## The problem
At 00f66016 a till in `workloads/busy-shop.json` waited a minute for its refill, and fetched 12 MB ([bug 3161](bugs/3161-a-busy-till-waits-for-its-refill.md)). A shop on a slow line never heard that its bill was paid ([bug 3160](bugs/3160-a-shop-on-a-slow-line-never-hears.md)).
A line of history took over 200 bytes, a page was always 2,000 lines, and each page first asked five nodes for a height. [Thin lines](thin-lines.md) covers the transport, and its estimate of how many bytes one step should move.

## The rules
1. A node deflates a statement or an update of 4 KB or more for a device that asks. The device inflates it to the bytes that were signed.
2. A page of history, the news, a page of fates and a batch of hand-ins are each one step of the line. History goes by the bytes a line of the last page. If a node announces far more than a step, the page is given up at once for a shorter one. A node's word alone can raise the estimate to 256 bytes a line, and no further.
3. History comes from one node. It begins no page while another question is out, but waits five seconds at most.
4. Hand-ins give way to a sync that is waiting, and the batch on its way is dropped. A sync's first batch is exempt, unless a timer began that sync, so that a till which is always paying still hands in.
5. `serve` counts a sync only once no line is missing.

## The packing
These are pages of 2,000 made-up lines, with the node's time to pack a line. A till's lines have random references and the payers' names, and a batch's differ only in a number. [The patch](history-packings.patch) has the test.

| Form | A till's line | A batch's line | Packing a till's, µs |
|---|---|---|---|
| JSON, as it is signed | 205 B | 212 B | |
| The binary form that updates have | 56 | 47 | 0.2 |
| JSON, with Go's deflate at level 4 | 40 | 13 | 1.9 |
| JSON, with klauspost's at levels 4 and 6 | 42; 38 | 13; 11 | 0.9; 1.7 |
| The binary form, with klauspost's at level 4 | 29 | 7 | 0.8 |

We took klauspost's deflate of the signed bytes, at level 5, and devices inflate with the standard library. The deflated binary form is a quarter smaller. But the device would have to write the node's JSON again, byte for byte, and a field that a later version adds would break that.
HTTP's own compression was not tried. A browser hides the sizes on the wire, which the estimate of the line needs.

The request goes in the query's `only`, which older nodes ignore for these kinds, so it needs no rule. Only the client inflates. Had `DecodeAnswer` done so, new nodes would have accepted a witness that old ones refuse.

## The busy shop
Each till's account gets about 50,000 lines. Each cell has three runs. The first five rows ran on a machine of their own, where the four new builds ran side by side.

| Build | Refill, p99, s | Down, MB | Connections | A node's CPU, s |
|---|---|---|---|---|
| 00f66016 | 61.5, 62.7, 61.5 | 11.8 to 12.0 | 47 to 49 | 48 to 49 |
| These rules, but the batch on its way is awaited | 4.0, 3.3, 3.3 | 1.2 | 14 to 15 | 34 to 36 |
| The same, with nothing deflated | 6.0, 2.6, 3.7 | 9.6 to 9.8 | 18 to 20 | 35 to 36 |
| The same, but history does not give way | 20, 23, 25 | 1.2 | 12 to 14 | 38 to 41 |
| The same, but hand-ins do not give way | 46, 42, 44 | 1.2 | 8 to 9 | 39 to 41 |
| **All the rules,** on a shared machine | 3.9, 1.8, 1.6 | 1.2 | 14 to 16 | |

In the run of 3.9 s the machine was so short of processors that the payers' own p99 was 3.4 s, where it is usually 0.4. The new builds also have the transport's changes, so the fall in a node's CPU is not all from these. Deflating cost no CPU that these runs can show.

**We guessed wrong twice.** History looked like the whole cause, but the 2 MB of hand-ins held the refill up for longer. We then thought that waiting for one batch of 64 KB would do, but that took up to 3.5 s.
Dropping the batch gave 2.7 s in one run, whose two slowest refills were behind the first batch of a sync that a timer had begun.

Every till ended with no gap, having fetched 51,000 to 54,000 lines. So **2 to 7% of lines come twice.** An update has no cursor, so a gap must begin with the whole of the last block that the news reached. Mending that takes a new field in what nodes sign.

The lab gives each errand a line of its own, so its devices cannot refill beside a page of history, as a wallet does. They wait up to a second for the page instead, and that wait is in the table.

## Slow lines
Each run fetches 10,000 lines from seven nodes, through a relay that caps the rate and adds delay but loses no packet. Times include connecting and the refill. Most are single runs on a shared machine. At 00f66016 we tried `sync` and `statement` on the first line, and `sync` and `serve` on the second, and none finished.

| Line and references | `sync` | `statement` | `serve` |
|---|---|---|---|
| 56 kbit/s, 300 ms, cut every 6 s; random | 58 s, 294 KB | 59 s, 294 KB | 72 s, 313 KB |
| 20 kbit/s, 1,400 ms; random | 148 s, 243 KB | 142 s, 242 KB | 162 s, 257 KB |
| That, over what its bytes need | 1.52 | 1.46 | 1.57 |
| The same line; a batch's references | 75 s, 116 KB | 71 s, 117 KB | 86 s, 124 KB |
| That, over what its bytes need | 1.62 | 1.53 | 1.72 |
| Loopback; at 00f66016 | 0.4; 0.4 s | 0.3; 0.2 s | |

**The aim of 1.5 is just missed.** A page lasts three handshakes, so its round trip adds about a quarter, and connecting and the first small pages cost the rest. Longer pages would meet it, but a refill shares the line with one page. Asking for the next page early needs a cursor that only the last page gives.

| Without | What happened |
|---|---|
| deflating | On the line that is cut, `sync` had moved 875 KB after 170 s, and had not finished, in three runs. |
| pages that follow the line | On that line, `sync` gave up after 72 s and 420 KB, in three runs. |
| keeping to one node's certificate | On 2G, a batch's lines took 131 s and 190 KB, and not 75 s and 116 KB. |
| several pages between two reads of the news | On 2G, `serve` took 106 s for those lines, and not 86. |

A new device with nodes of 00f66016 gets its lines as they are signed, in pages that follow the line: 41 s for 10,000 at 600 kbit/s. A device of 00f66016 reads new nodes as before.

After [the changes for silent lapses](thin-lines.md#silent-lapses), `statement` fetched a batch's 10,000 lines on 2G from four nodes in 59 s, with 107 KB down, in each of three runs. So did the build before them. That is 1.38 times what the bytes down need. We did not measure `sync` and `serve` again.

Pages once seemed to stay at 57 lines on a fast mock line with a slow handshake. The step grows by the bytes that a transport reports through `Receiving`, so it cannot grow over a mock that reports none. The real transports report them, and over those the pages double each time.

## Left out
- Progress is a count of lines and the date that they reach, and not a share of the whole, since nodes do not count an account's lines.
- A page of history is never dropped for a refill. On a slow line most of a page is already on its way, so that would free little.
- `statement --json` prints nothing unless it has everything, so only its retries within one run keep their pages.
