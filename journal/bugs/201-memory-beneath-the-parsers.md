Status: fixed

Found by: the review of 13a9591.

# 201: a stranger takes a node past its 4 GB

**How it showed.** 6,000 connections from one address, each with a TLS greeting of 64 KB or an unfinished TLS message, took a node past 4 GB in 7 to 12 s.

**Cause.** The door counted bodies, and not what `crypto/tls` and `net/http` keep beneath them.

**Fix.** `internal/platform/door/memory.go` sits beneath both parsers, on the ports for devices and browsers.

- A caller may send 8 KiB until its handshake is over, on the peer port too. After that it may send 20 KiB, a little over one record, without a byte coming out of TLS.
  Only such a byte renews the limit. Renewing it at each request would let pipelined requests feed an unfinished message.
- Bytes are charged before a parser has them: 20 times over in a greeting or in headers, and three times, up to 96 KiB, for the buffers of TLS.
- Those, bodies, decoded queries and replies come out of one budget of 512 MiB. Bodies alone had 768.
- When it runs short, the door closes connections until all fit: first those that have borrowed, or are large and stalled or from a far more crowded network,
  and then the newest large ones. So an honest crowd's oldest uploads finish, and a connection that holds 64 KiB or less is never closed for memory.

A place's fixed cost, its goroutines and first buffers, is bounded by the number of places and is not charged. Nor is the kernel's memory, which SECURITY.md gives.

| 6,000 callers at a node with an empty ledger, single runs | Peak before | After |
|---|---|---|
| long greetings | over 4 GB | 37 MiB |
| unfinished TLS messages | over 4 GB | 58 MiB |
| unfinished headers | 962 MiB | 855 MiB |
| queries that wait ([208](208-decoded-queries.md)) | 2,283 MiB | 869 MiB |

**All together.** Four nodes had 300,000 accounts and 905,000 devices, of which 20,000 synced 500 spends each at the burst's rate, for a minute. For 150 s, 6,000 callers at four addresses sent one node
all these floods and stalled uploads. It peaked at 1,646 MiB, and the others at up to 966. Every sync finished, and no promise was broken.
In [a later run](../checks-after-the-fixes.md#the-whole-burst-floods-and-two-liars-together) of the whole burst, with two liars as well, a flooded node peaked at 2,881 MiB, and one that was left alone at 2,148.

**Tests.** `TestLong_AStrangersGreetingsCannotFillANodesMemory`, `TestLong_AStrangersUnfinishedTLSMessagesCannotFillANodesMemory` and
`TestLong_AStrangersUnfinishedHeadersCannotFillANodesMemory`, which passed before too. The review's limit for them was 2.4 GB, and is now 1.5.
`TestALongGreetingIsChargedForAndCutOff`, `TestHeadersAreChargedForUntilTheyAreDroppedAndABodyMayBeOfAnyLength`,
`TestInACrowdTooLargeForTheBudgetTheOldestUploadsFinishAndSmallOnesAreSpared`, `TestOneLargeReplyCannotOverrunTheBudget`.

**Cost.** The largest sync now fits some 2,300 times at once, and not in every place. By arithmetic an attacker needs about 50 Mbit/s, not 100, to keep requests of over 16 KB
waiting, among callers as crowded as itself. A client whose handshake takes more than 8 KiB is cut off. HTTP reads 1 KiB at a time.
In two runs side by side at the burst's rate, with [204](204-long-queries.md) as well, a sync took 2% and 5% more CPU. The machine was overloaded, so the waits say little:
the median went from 1,748 to 1,340 ms and from 554 to 480, and p99 from 3,608 to 3,150 and from 1,319 to 2,360.

**Second reader.** With the limits and charges taken out, the floods of greetings and of TLS messages took a node to 4,383 and 3,160 MiB, and their tests failed. A handshake for `acme-tls/1`, the largest request in the longest records of TLS 1.2 and 1.3, and an upload at 16 kbit/s for 40 s all got through; no real authority was tried.
