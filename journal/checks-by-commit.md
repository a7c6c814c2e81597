# The checks, commit by commit

This is an index of the checks that were run up to the first release, newest first. [Checks from outside](outside-checks.md) has each run, and the later ones.

| Commit | What ran | Result |
|---|---|---|
| 30fa122a | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-30fa122a), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters | Every check held in each. |
| 91000a07 | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-91000a07), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters. Then sales in one and two tabs of the wallet | The fourteen held. Two tabs that were timed to race each called one sale good, which is bug [866](bugs/866-a-scan-hides-the-warning.md). |
| ea04d91a | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-ea04d91a), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters | Every check held in each. Of two short runs before them, one died when the disk filled. The other failed by [a fault of the check](bugs/865-the-checker-searched-an-unsorted-history.md), and held when judged again. |
| c0794c05 | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-c0794c05), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters. Then other scripts, for what those leave out | The fourteen held. The other scripts found one bug, since fixed: [290](bugs/290-an-old-verdict-keeps-a-receipt-unpaid.md). They also showed fifteen of the eighteen known issues breaking their promises. |
| ac0704ee | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-ac0704ee), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters | Thirteen held. One failed `honoured_is_paid` once, by a fault of the check that has since been mended: it judged by an answer from before the order to honour. The record shows that the spend was paid. |
| bd2053e6 | [Fifteen runs of the checks from outside](outside-checks.md#the-check-of-bd2053e6), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, two of accepted losses, one of tills, and each of the seven disasters | No promise was broken. The first run of accepted losses failed to finish, since the check reused an order to recover, which nodes now refuse. With the check mended, the second held. |
| a0af2978 | [Twenty-nine runs of the checks from outside](outside-checks.md#the-check-of-a0af2978), on new seeds: five of devices under all 31 kinds of fault between them, six of orders, two of accepted losses, two of tills, and each of the seven disasters twice. Then new checks of what those leave out | The 29 held. The new checks found two bugs, since fixed: [880](bugs/880-paid-twice-after-the-last-fsync.md) and [882](bugs/882-when-the-callers-own-disk-fails.md). They also showed ten of the eleven known issues breaking their promises. [Other testers](testers.md) found more bugs in that commit. |
| bf5a946 | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-bf5a946), on new seeds: two of devices under all 31 kinds of fault between them, three of orders, one of accepted losses, one of tills, and each of the seven disasters | No promise was broken. One run failed by [a fault of the check](bugs/960-a-doctoring-that-broke-nothing.md), and passed when its record was judged again. |
| c0fc6c1, 6ee040a | [The checks from outside](outside-checks.md#the-check-of-c0fc6c1), on new seeds: devices under all 31 kinds of fault, orders, accepted losses and tills | They found three bugs, since fixed: [770](bugs/770-a-bounce-does-not-count-against-a-cap.md), [771](bugs/771-joining-times-out-though-all-answer.md) and [772](bugs/772-a-read-is-refused-for-an-old-time.md). Three runs that were [starved on purpose](outside-checks.md#starved-runs) failed by settling late. All else held. |
| 7996ed3 | [Three runs of the checks from outside](outside-checks.md#the-check-of-7996ed3), on new seeds: a short one of devices under six kinds of fault, one of orders, and one of accepted losses | Every check held in each. |
| 2b2c00e | [Fourteen runs of the checks from outside](outside-checks.md#the-check-of-2b2c00e), on new seeds: three of devices under faults, three of orders, one of accepted losses, and each of the seven disasters. With the disasters, they had all 30 kinds of fault | Every check held in each. |
| de88f38 | [Four runs of the checks from outside](outside-checks.md), on new seeds: one of devices under 21 faults, one of orders, and two of accepted losses | Three held. The first broke `no_false_refusal` once, by [a fault of the check](bugs/616-check-blamed-a-node-that-was-behind.md), and held when judged again. |
| 0a10139 | [Six runs of the checks from outside](outside-checks.md), on new seeds: two of devices under all 29 kinds of fault between them, two of orders, and two disasters that end in an accepted loss | Every check held in each. |
| 15c3c7a | [Thirteen runs of the checks from outside](outside-checks.md), on new seeds: three of devices under all 29 kinds of fault between them, three of orders, and each of the seven disasters | Every check held in each. |
| a74749e | 10,000 new seeds of the simulation | None failed. |
| 402feeb | [Two runs under faults](fault-runs.md#the-check-of-402feeb), recorded and judged by programs written from the documents alone | All 46 checks held in both. |
| 096a6aa to 4c2d646 | [The full burst, overload, liars and a power cut of all seven](second-measurements.md), on separate machines, with payments that had no notes | No promise was broken. |

No row has the fixes that came after its commit.
