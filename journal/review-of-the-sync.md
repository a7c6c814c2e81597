# The review of the sync

A reader who wrote none of the faster sync looked for wrong answers, leaks, crashes, halts, and honest devices that are left waiting. It found none of the first four. It measured no speed.

## What did not hold

| Finding | How it showed | What was done |
|---|---|---|
| Two liars could pass for a jam. One held a payee for its term. The other shook hands after 7.9 s and then said nothing, which used up the payee's whole search. | `TestTwoLiarsCannotPassForAJam`: receipts settled 299 s after the rush, where 120 are allowed. | The payee tries other nodes at once. The worst of eight cases is 93 s. |
| A wallet's button waited behind a routine sync that was resting. Weak signal looks just like a full node. | On a simulated clock, 30 s of weak signal cost up to 59 s more. | Whatever queues behind a sync ends its rest. The same case costs 3 s. |
| The lab backed off further than a wallet, which forgot its rests with each new sync, and waited at a node without knowing its link. | In a jam of ten minutes the wallet dialled 42 times. The test of the client allowed 18. | The wallet keeps its count, and dials 16 to 21 times. |
| An honest node was taken for a liar at the move to new rules. Bundles pass between the old engine and the new, so a node that was late sampled packed syncs under the first rules. | `TestANodeThatIsLateToNewRulesTakesNoHonestPeerForALiar`. The mark would have lasted an hour. | Samples go by the newest rules. Ignoring every `newer_version` would have let a liar's rubbish through. |

The first three came with the long rests of [storms.md](storms.md). They have one cause: a device takes silence for a crowd, and nothing proves that.

## What is still open

**A payee that loses signal while it waits out a rush stays away as if the nodes were full.** It hears of no bar meanwhile. A frozen committee would look the same.
These are the worst of eight tries on a simulated clock, where each call fails after 3 s.

| Without signal for | 10 s | 20 s | 30 s | 90 s | 120 s | 200 s |
|---|---|---|---|---|---|---|
| A routine sync is late by | 23 s | 13 s | 59 s | 66 s | 40 s | 74 s |
| A waiting payee is late by | 10 s | 60 s | 82 s | 151 s | 207 s | 350 s |

In a wallet, a sale, the button or the browser's word that it is online ends the wait. Nothing ends it for `sync --wait`. A shorter absence would bring back some of the handshakes that jammed the federation, so it was left.

The rest was only read.

- Each sale now ends a till's rest, so busy tills call more in a jam than the lab's do. The test that holds the lab to the wallet has no rush in it, and does not compare calls to wait.
- `sync --wait` prints only an error if a later visit fails, though receipts may have settled in an earlier one. They are kept, and `payments` shows them.
- Damage within the block log's last vote passes for a power cut if the file was cut short there, or if the rest of a sector happens to be zeros. Such a node counts among the f.
- A node whose disk damages a piece of a snapshot may be marked as a liar by the peer that fetches it.

## What held

- **Memory that is used again.** Four real nodes took a rush of 45 s, in which one was killed and another restarted. They were asked the same random updates for 22 members. In two runs, all 22,395 pairs of answers at one height had the same bytes, and no line or reference was another member's.
  No test of the index had reused a room or called `MarkRecent`. `TestARoomThatIsUsedAgainShowsNothingOfAnEarlierAnswer` now does, and failed for each of three faults that were put in by hand.
- **The command line.** In those runs four tills ran the real `tallyline sync --wait`, each with 150 receipts, 100 of them from a payer who never came. All ended within 3.2 s of the rush, with every receipt paid and their news fetched. They heard of a lost device within 15 s.
- **Parsers.** Five fuzzers ran for 110 s in all, and 1.4 million inputs, with no failure. Two are new: one feeds raw packed entries, and the other feeds raw streams to the server and watches its log, since the server recovers from a panic.
- **A quorum that is late to new rules** frames nobody. The one node that has moved on takes no command until the others come.
- **By reading only:** a copy of a sync gets nothing that a liar could not have replayed. Marks cannot stall a committee, since at most f proposers are skipped and a node always proposes its own lane. A member gets a turn in the lobby only through its line, and has few seats there.

The wallet was tried as its Go program, and not in a browser.
