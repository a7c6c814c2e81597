Status: fixed

Found by: the model that attacked the fix of 730, at a2a25480.

# 735: a node behind a new firewall rule said `ready`, and answered no co-signed read

**How it showed.** New calls to a running node's peer port were refused, and those that stood were kept, as most firewalls do. The node answered syncs and said `ready`, but each co-signed read
waited 10 s and got `unavailable`: eight probes of eight. One read before the rule was enough to prevent it. Nothing was lost.

**Cause.** The fix of [730](730-ready-but-cannot-be-called.md) counted any link that a peer had opened. Co-signatures come on a link of their own, which a peer dialled only at the first read.

**Fix.** A seated node holds open its links for votes, for co-signatures and for requests for them, and dials one again a second after the last try. For readiness a peer counts only if both its link for votes and
its link for co-signatures stand. A start or a handover makes links anew, so a node that lacks them says `catching_up` for the first 5 s in which it votes, and only then `no_quorum`.

**Tests.** `TestLong_AReadyNodeAnswersItsFirstReadThoughNewCallsToItAreRefused` and `TestLong_ANodeIsNotReadyWithoutTheLinksThatBringSignatures`, in `internal/node`;
`TestALinkIsOpenedAheadOfNeedAndAgainWhenItHasEnded`, in `internal/peer`.

**Cost.** No message has changed. Two links each way between two nodes now stand from the start, where they stood from the first read; an idle one is pinged every two minutes. A peer that is connected but refuses these links
is dialled up to three times a second. A node that starts may say `ready` about a second later. None of that was measured.

**Not chosen.** Sending a co-signature back on the link that asked for it would change the messages between peers. It would also leave the same fault on that link, under a rule against calls out.

**A cost that its tester found.** Among peers that lack this fix, a node that has it says `no_quorum` until enough of them have it too. No such build was released.

**Tester.** On real programs, the finder's script now had all three probes answered behind the new rule. Four nodes were killed in turn eight times and were each ready again, and none said `no_quorum` during two handovers. Both tests of the node fail without the fix, as stated. The cost leaves one thing out (bug 835): among peers that lack this fix, an upgraded node says `no_quorum` until enough of them are upgraded or have co-signed a read for it, in three runs of three.
