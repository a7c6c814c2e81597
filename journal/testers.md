# Testers

Testers had the code, the brief, the promises and the known bugs, and nobody's view of what is safe. They tried to make the real programs lose confirmed data or answer wrongly. A find had to repeat, on unchanged programs, and to pass with its trigger left out.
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

## Not yet tried

- A liar that drips its replies to a node that is catching up, and a recovery over a thin line (754).
- Real liars while a file is mended, or while a dropped device goes on.
- A recovery while an index is being built, and the second ledger's memory at 900,000 devices (731).
- A dropped till that hears of the loss only from a receipt.
- What a client does with an old `no_credit` that comes just after its spend was honoured. The check from outside [took one for a new answer](outside-checks.md), and has not been mended.
