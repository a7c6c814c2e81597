# Testers

The testers were models. They had the code, the requirements, the promises and the known bugs, and nobody's view of what is safe. They tried to make the real programs lose confirmed data or answer wrongly. A find had to repeat, on unchanged programs, and to pass with its trigger left out.
Each fix then went to a new tester. Every find has a page in [bugs/](bugs), which says who found it and what the next tester tried. The machine's load was 30 to 320 throughout.

## At a0af2978

| Part | Finds | What held |
|---|---|---|
| The core | 730 to 733: a halt, a false `ready`, and two long waits | Ten seeded runs under faults, of 4, 7 and 10 nodes, with 329 kinds of damage to an index. In one, three of seven last audits failed, which led to 736. |
| Clients and exports | 740 to 746, of which 743 refunded a sale twice | 4,670 payments with commands and nodes killed; 23,608 spends through statements, CSV and hledger; 119 lost histories. |
| The operator's tools | 750 to 753, of which 750 forked the ledger; leads to 754 to 756 and 887 | 570 procedures of the runbook under load and kills. Three stalled in a recovery while a node lacked the order, and a new order finished each. Sixteen lost handovers were all recovered. |
| The wallet, the console and the stewards | 760 to 766; leads to 990 and 991 | Five wallets in random use, on three seeds; 521 exports during 61 handovers; 30,000 accounts. |
| [Every promise](outside-checks.md#the-check-of-a0af2978) | 880 and 882 | 29 runs of the checks from outside. |

Nobody tried systemd, an upgrade between two builds, the wallet's lock or camera, or liars inside consensus.

## Of the fixes

| Fixes | Finds |
|---|---|
| 740 to 746, 880, 882 | 747 to 749 |
| 730, 732, 752, 753, 940 to 942 | 734 to 736 |
| 760, 762 to 764, 982 to 984 | 767 to 769, 773, and 887 again |
| 750, 751 | 777 to 779 |
| 731, 733 | 786 |
| 761, 765, 766, 990, 991 | 794 to 799, 802 |
| 734, 747 to 749, 767 to 769, 773, 887 | 805 to 807 |
| 735, 736, 754 to 756, 786, 805 to 807 | 833, 834, and a cost of 735 |
| 777 to 779 | 782 to 784 |
| 794 to 799, 802 | 816 to 818 |
| 833, 834, 841 to 846 | 847, 849, and a cost of 842 |
| 782, 783, 816 to 818 | 892, which is open |
| 784, 847, 849 | 911 |

Every one of these testers found something, and most of it was caused or left by the fixes themselves.

## What came of their leads

- A request paid twice once `history` is deleted: real, with a slow clock and with no date, and fixed ([841](bugs/841-a-lost-history-and-a-wrong-date.md)). It led to [842](bugs/842-a-request-dated-ahead-is-paid-again.md), also fixed.
- Every `Refresh` failing once `history` is deleted: real, and fixed ([843](bugs/843-an-open-history-that-is-deleted.md)).
- A standing request's bill with no till: real, and fixed ([844](bugs/844-a-standing-requests-bill-named-no-till.md)).
- `inv7 ` and `inv7` both paid: real, and fixed ([845](bugs/845-a-space-made-a-new-reference.md)).
- A clerk's import that expired part done: real, and fixed ([846](bugs/846-a-clerks-import-that-expired-part-done.md)).
- The index's flush in `SaveCheckpoint`: the code was right, and `TestAPowerCutJustAfterACheckpointLeavesAnIndexThatReachesIt` now fails without it.

## At c0794c05

The load was 30 to 320. The machine's disk was full for about a minute, which spoilt a few runs.

| Part | Finds | What held |
|---|---|---|
| The core | [260](bugs/260-a-shrink-counts-nodes-that-sit-out.md), [261](bugs/261-a-failed-folder-sync-panics.md), [262](bugs/262-lost-archive-files-are-mended-as-one.md) | 81 handovers among 4, 7 and 10 nodes; 111 random graphs of links; 74 recoveries with kills at calls to the disk; nodes that ran twice. |
| Clients and the wallet | [270](bugs/270-not-saved-but-paid.md), [271](bugs/271-counted-is-pushed-out.md), [272](bugs/272-a-full-disk-hid-a-payment.md), [273](bugs/273-one-sale-in-two-days-takings.md), [274](bugs/274-a-part-is-called-good-on-a-full-disk.md), [275](bugs/275-three-small-faults-of-receive-and-pay.md) | 7,377 spends with commands killed and paused; 460 payments in browsers that were killed or short of room; a failed fsync at 41 points of joining and of changing a PIN. |
| The operator's tools | [260](bugs/260-a-shrink-counts-nodes-that-sit-out.md), [281](bugs/281-a-restored-node-counts-as-new.md), [282](bugs/282-a-refused-node-reads-new-blocks.md), [283](bugs/283-the-console-hides-a-rollback.md), [284](bugs/284-a-draft-after-a-loss-is-void.md) | 330 handovers, 44 real losses, 450,000 accounts with a recovery during a rebuild of the index, and a rolling upgrade from a0af2978. |
| [Every promise](outside-checks.md) | [290](bugs/290-an-old-verdict-keeps-a-receipt-unpaid.md) | The 14 runs of the checks from outside. Of the 18 known issues, 15 broke their promises on the real programs; 251 and 956 did not show, and 902 was not tried. |

Leads that they had no time for became [285](bugs/285-a-dropped-wallet-uses-up-an-invitation.md), [286](bugs/286-a-damaged-restore-had-no-certificates.md), [287](bugs/287-a-copied-reference-changes-a-note.md), [288](bugs/288-an-empty-node-blames-the-signatures.md), [289](bugs/289-a-backup-written-over-its-own-folder.md).

## Of the fixes since

| Fixes | Finds |
|---|---|
| 290, 855, 872, 892, 903 | [893](bugs/893-a-paused-sync-confirms-a-lost-sale.md), [894](bugs/894-a-lost-payers-receipt-holds-up-a-dropped-till.md), [895](bugs/895-retiring-first-pays-the-newcomer.md), [896](bugs/896-a-late-confirmation-wedges-a-payer.md), [897](bugs/897-retiring-before-any-sync.md) |
| 260, 281, 955 | [912](bugs/912-one-broken-link-stops-a-recovery.md), [913](bugs/913-a-crash-and-a-repeated-step.md), [914](bugs/914-an-old-key-in-a-new-folder.md), [915](bugs/915-a-snapshot-that-starts-by-itself.md), [916](bugs/916-the-winning-order-comes-too-late.md), [917](bugs/917-the-remedy-of-902-halts.md) |
| 252, 261, 262, 282, 283, 851 to 854 | [856](bugs/856-dues-with-no-monthly-amount-ignored-their-reference.md), [857](bugs/857-the-console-signed-an-import-unchecked.md), [858](bugs/858-advice-that-charged-the-dues-again.md), [859](bugs/859-a-repeat-of-the-dues-voids-a-waiting-correction.md), [864](bugs/864-a-node-that-was-behind-invites-for-longer.md) |
| 270 to 274 | [256](bugs/256-a-doubted-part-turns-good.md), [276](bugs/276-the-rest-of-a-bill-with-no-sum.md), [277](bugs/277-a-killed-till-calls-a-new-receipt-old.md), [278](bugs/278-an-export-with-a-hole.md), [279](bugs/279-a-noticed-sale-is-said-to-be-undone.md) |
| 275, 893 to 896 | [255](bugs/255-the-simulation-cut-the-power-too-late.md), [904](bugs/904-retiring-again-hands-nothing-in.md), [905](bugs/905-retiring-again-strands-a-payment.md), [906](bugs/906-a-copy-retires-its-original.md), [907](bugs/907-reported-lost-after-a-loss.md), [908](bugs/908-a-dash-and-a-file.md) |
| 902, 911, 912 | [916](bugs/916-the-winning-order-comes-too-late.md), [985](bugs/985-a-submitted-order-stops-an-accepted-loss.md), [986](bugs/986-a-held-back-nomination.md), [988](bugs/988-an-empty-node-that-is-late.md) |
| 276, 284 to 288, 897, 904, 905, 914 | [873](bugs/873-a-moved-folder-strands-a-payment.md), [874](bugs/874-a-failed-write-pays-the-newcomer.md) |
| 289, 874, 906 to 908 | [992](bugs/992-a-member-honours-its-way-out.md), [993](bugs/993-an-honour-pays-the-thief.md) |
| 856 to 858, 864, 915, 948, 255 | None |
| 256, 277 to 279, 992, 993 | [257](bugs/257-a-verdict-of-a-tenth-of-a-second.md), [994](bugs/994-a-thief-vetoes-an-honour.md), [995](bugs/995-two-tabs-call-one-sale-good.md) |
| 865, 995 | [866](bugs/866-a-scan-hides-the-warning.md) |
| 258 | None |

Again nearly each found something. Most of it needs an accepted loss, or a full disk.

## At 820dc5dc

The load was 50 to 370.

| Part | Finds | What held |
|---|---|---|
| The core | [265](bugs/265-a-silent-node-keeps-a-restarted-one-out.md), [266](bugs/266-a-far-node-never-rejoins.md) | 126 random steps on committees of 4, 7 and 10; 3.6 million spends through 35 faults; 140 handovers in a row. |
| Clients and the wallet | [291](bugs/291-the-rest-of-another-tills-bill.md), [292](bugs/292-a-busy-till-overlooks-an-earlier-payment.md), [293](bugs/293-a-synced-double-payment-shows-no-excess.md), [294](bugs/294-a-tills-own-money-was-a-sale.md), [295](bugs/295-the-history-leaves-out-its-newest-sale.md), [298](bugs/298-up-to-date-in-a-rush.md) | 4,506 payments with 2,011 killed commands and 30 faults of nodes; 24 exports. |
| The operator's tools | [268](bugs/268-status-with-several-broken-links.md), [269](bugs/269-broken-links-leave-a-sync-waiting.md), [296](bugs/296-status-hid-a-lost-handover.md), [297](bugs/297-a-short-lifetime-shut-out-every-command.md) | 216 handovers and 30 recoveries; 121 proposals and 31 imports under faults; imports of 100,000 members. |
| [Every promise](outside-checks.md#the-check-of-820dc5dc) | None new | All the checks from outside. Each of the 14 known issues that were tried broke its promise. |

| Fixes | Finds |
|---|---|
| 994 | [996](bugs/996-a-receipt-that-nobody-saw.md), [997](bugs/997-wrong-answers-after-a-named-honour.md), [998](bugs/998-one-honour-for-two-grants.md). The fix was undone. |
| 996 to 998 | [876](bugs/876-a-refusal-outlives-a-loss.md), [877](bugs/877-a-tills-refusal-outlives-a-loss.md), [878](bugs/878-two-copies-make-the-same-payment.md), [879](bugs/879-a-copy-blames-a-bounce-on-the-other.md), [999](bugs/999-the-runbook-honoured-whatever-waited.md) |
| 876, 879 | [898](bugs/898-a-receipt-for-a-payment-in-doubt.md), [899](bugs/899-retiring-said-that-a-paid-sale-never-arrived.md) |
| 257, 291, 294, 866, 867, 875 | [868](bugs/868-two-tabs-notice-one-sale.md), [869](bugs/869-own-money-closes-an-open-bill.md) |
| 868, 869 | Two untrue sentences, since mended |
| 292, 293, 295, 298 | [254](bugs/254-a-busy-till-does-not-notice-the-rest.md), [299](bugs/299-a-bill-paid-twice-has-no-mark.md), [884](bugs/884-dates-ahead-slow-a-till.md), [885](bugs/885-a-till-is-slow-after-an-outage.md), [886](bugs/886-a-paid-bill-seems-owed-in-a-rush.md) |
| 296, 297, 944 | [945](bugs/945-empty-nodes-vouch-for-each-other.md), a fork |
| 945 | [946](bugs/946-an-empty-node-vouches-for-old-disks.md), and two rules with no test |
| 263 to 265 | [266](bugs/266-a-far-node-never-rejoins.md), [267](bugs/267-ready-while-far-behind.md) |
| 268 | [253](bugs/253-the-console-said-that-syncs-wait.md) |
| 253, 267, 999, and the attempt at 946 | A second way to [946](bugs/946-an-empty-node-vouches-for-old-disks.md), and costs of that attempt, which was undone |
| 266 | None that it caused |
| 254, 299, 886, 898, 899 | What was left of [898](bugs/898-a-receipt-for-a-payment-in-doubt.md) and [899](bugs/899-retiring-said-that-a-paid-sale-never-arrived.md), since mended |
| Those two mends, and [909](bugs/909-a-maps-order-decided-what-was-noted.md) | One more way to [899](bugs/899-retiring-said-that-a-paid-sale-never-arrived.md), since mended |
| That mend | The last case below. The passing on of its errors, which came later, was not attacked. |

**Shown, and not filed.** These came last, and have no page or test of their own.

- A node 300 ms away, on a line of 50 Mbit/s, did not rejoin in 76 s while commands came at 22 Mbit/s. It had kept up before its restart ([266](bugs/266-a-far-node-never-rejoins.md)).
- A node that was paused says `ready` for about a second after it goes on, though it is up to 195 blocks behind ([267](bugs/267-ready-while-far-behind.md)).
- A sale's screen that is left open keeps its warning of an excess after a refund in another tab ([299](bugs/299-a-bill-paid-twice-has-no-mark.md)).
- Two tabs that scan the two halves of a bill within 20 ms each show their own half as good, and the bill as paid. Each receipt counts once.
- After an accepted loss, a `device retire` that ends with `ahead` can pay a payment that had bounced, and still print that it was not paid. A `sync` takes that back ([899](bugs/899-retiring-said-that-a-paid-sale-never-arrived.md)).

## At e5629717, and of the fixes for version 5

Three testers took the released build, for about an hour each. Each group of fixes then went to a tester who had written none of it. The machine's load was 50 to 550.

| What was tested | Finds | From a fix | The worst | What came of them |
|---|---|---|---|---|
| The core, at e5629717 | 2 | 0 | An accepted loss gave up a confirmed payment, with four intact archives | 4330 and 4331 |
| The operator's tools, at e5629717 | 3, and the core's second again | 0 | A mirror with a lost handover never stopped | 4300, 4301 and 4332 |
| The clients, at e5629717 | 6 | 0 | A request that was cut short was paid beside its bill | 4310 to 4315 |
| The rule for grants | 5 | 4 | Under version 4, a fetch undid a lowered limit | 4400 to 4404; one is fixed only under version 5 |
| The check before paying | 5 | 1 | Ctrl-C during the check paid a request that was already paid | 4440 to 4444 |
| Secrets, lists and exports | 7 | 4 | A dismissed clerk or a removed steward could still take an account | 4253 and 4420 to 4426, of which the last is open; a released till's 12 receipts a parcel stay, as a cost of 4135 |
| Catching up, and the operator's tools | 2 | 1 | One index that was being built blocked the removal of a steward | 4252, and the rest of 4241 |
| Requests, mirrors and accepted losses | 6 | 3 | With two liars and three lost disks, a loss was never recorded | 4254, 4255 and 4460 to 4463 |
| The second fixes for grants | 4 | 4 | A late reply stranded a device for good | 4256, 4257 for two of them, and 4258, which is open |

That is 40 finds, of which 17 came from a fix. Every tester of a fix found something. Twelve of their 29 finds were older ways round the new rule, which the fix had missed.
Of the second fixes, only those for grants have had a tester, and the third have had none.

Their leads, which nobody has run:

- The outside check `right_expiry` allows a kept expiry under any rules, and never demands it, so it would miss 4402. `checkCreditIsFreed` never reads the ledger's escrow.
- A liar that names no block before a handover, and one that shows a new mirror a lost handover.
- A node that is catching up sheds callers beyond 200 a second, so a crowd may make `status` call it unreachable. A peer's second address outlives a move that was refused.
- A proposal that is left waiting after its key file was renewed may open a second account.
- With fewer than three nodes upgraded, `levy set --now` and a clerk's import with old numbers fail with `newer_version`.
- Once, a plain sync after two minutes did not free a pledge. Five later runs did. With one or two nodes in reach, a payment at a counter waits 6 s.
- The wallet's check when it is interrupted or its connections are dead; paying after an accepted loss; and an old standing order whose note looks like a request's reference.
- The notes `till-2-November2026` and `float @till2` have the form of a request's reference, so a till still says `wrong_till`.

## Not yet tried

- `backup` exits with 0 over a damaged older file, and never mends it; `audit` finds it. One audit failed on an archive file that had been deleted 25 s before, perhaps since the scrub had not reached it. An idle device could not sync in two runs, perhaps since every node that it knew had gone.
- By reading: a tab that is frozen on a request until its receipt has expired may call the sale good again; a new reference for a bill may get round a till's terms; and a node that has lost its votes compares heights across two chains, so a high old vote may pass for a new one.
- A liar that drips its replies to a node that is catching up, and a recovery over a thin line (754).
- Real liars inside consensus or a recovery, while a file is mended, or while a dropped device goes on.
- The second ledger's memory at 900,000 devices, while an index is built (731).
- With 0.7 s for each fsync on all seven nodes, one run confirmed no sync in 20 s, while all said `ready`. With two nodes dead and 600 ms for each fsync of a third, nothing was confirmed for 20 to 30 s, and syncs then took 6 to 8 s. Those resemble 972, and were not followed up.
- A bad sector in `data/handovers` stops its node, which the page on storage does not list.
- Failing disks under WebKit; passkeys, the camera and the timed lock; systemd.
- By reading: backups leave out `peers.json`; a refused change of committee voids other stewards' waiting ones; a quiet ledger rewrites an ever larger file of certificates; a request that names the wallet's own account may replace a note; and on a full disk the rest of a bill may be called good if the till knows the first part only from its history.
- Direct orders got `order_expired` just after a jump of the clocks by 30 days.
