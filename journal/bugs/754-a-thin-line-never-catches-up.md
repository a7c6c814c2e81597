Status: fixed

Found by: a model that tested the operator's tools, with real programs. The case of a recovery's offers was found by reading, during the fix.

# 754: Catching up over a thin line never ended

**How it showed.** A new node joined a committee of four over a line of 2.4 Mbit/s. It downloaded 188 MB in 11 minutes, and applied no block. At 7.2 Mbit/s it finished.

**Cause.** A fetch had two minutes, which lets one reply of 15 MiB come at 1 Mbit/s. But when a reply is slow, every peer is asked, and their replies share the line.
All were cut off together, and the next try did the same. A recovery had the same fault: it gave one minute to a block of up to 8 MiB, of every peer's offer at once.

**Fix.** These limits now measure silence. A fetch goes on for as long as the replies arrive at 8 KiB a second between them. A call for a block of an offer goes on for as long as anything arrives.
Peers are asked at the same times as before, so no liar keeps an honest peer from being asked.

**Tests.** `TestLong_TheLargestSpanComesOverAThinLine`, in `internal/node/catchup`, and `TestAFullBlockOfAnOfferComesOverAThinLine`, in `internal/node/recovery`, fail without the fix.
`TestSilentPeersDoNotLengthenAFetch` holds the wait for silent peers to what it was. All run in virtual time.

**Cost.** If no honest peer has the whole of what is asked for, a liar that drips a false reply can hold that fetch for about 35 minutes, not two: 16 MiB at 8 KiB a second. Several can take turns.
That needs seven fetches to have been given up first, or more than f peers that do not answer.

**What is left.** A thin line still carries one copy from each peer, so it takes that many times longer than it need. Below 66 kbit/s, a full reply is still cut off. The runbook asks for 50 Mbit/s.

**Not done.** Doubling the limit each time would serve any line. But a silent liar could then double it too, at no cost, while the only good archive was away.

**Tester.** Two emptied nodes of seven, one with the fix and one without, each fetched about 1,100 blocks (over 16 MiB) through a line of 2.4 Mbit/s. When the one run ended after 330 s, the one with the fix had applied 1,000 blocks and the other 5; neither was yet ready. Cut off for 160 s from all but one very slow peer, both were ready 3 s after the cut ended. Both tests of a thin line fail without the fix, as stated; a dripping liar and a recovery over a thin line were not tried on real programs.
