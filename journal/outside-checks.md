# The checks from outside

Every run of [the two programs](../checks/PROMISES.md) since they came into the project, the failed ones too. `make check-outside` runs both.
The machine had 32 cores, and was busy with other work throughout.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| 13a9591 | protocol 8100001 60, with `kill,wiped,freeze` | Broke `cap_counts_the_day` (bug 313) and `late_receipts_settle` (420). |
| 13a9591 | protocol 8100002 85, with `wrong_clocks` and `greetings` | Broke `never_blocked` (412), and the same two. The greetings took a node to 2,591 MiB, so **201 was not shown**: the machine was starved. |
| 13a9591 | protocol 8100004 5 and 8100006 5, with two early forms of `slow_clock` | Only `late_receipts_settle` in the first; the second's verdict was not read. Both granted, since the ledger's time runs on by itself unless it is late already. The fault now begins with an outage. |
| 13a9591 | protocol 8100010 5, with `slow_clock` | Broke `grants_with_quorum` (113), and `late_receipts_settle`. |
| 13a9591 | protocol 8100008 100, which got only to `rush` | 313 and 420 again. 29 updates told of a rush, but **401 was not shown**: the starved device made only 83 of the 100 payments that it takes. |
| 13a9591 | protocol 8100012 70, with `steward_floods,wrong_clocks,member_floods` | Broke `archives_bounded` (202), `refuses_expired` and `never_blocked` (412), and `late_receipts_settle`. **204 was not shown**: it takes thin lines, which the check lacks. |
| 13a9591 | commands 8100003 25 | Failed. Its corrected orders were never sent, and one forgery hit the wrong key: both were faults of the new code in the check. |
| 13a9591 | commands 8100005 10 | Failed ten checks: 110, 302, 303, 305, 306, 308, 315, 402 and 403. |
| 13a9591 | commands 8100021 1 | Failed, and showed 301 too. |
| a draft of the rule for orders | protocol 8100011 45, with `new_bylaws,kill_all,wiped` | Held. |
| the same | commands 8100011 40 | Failed by 402 and 403, which were not yet fixed. |
| a later draft | protocol 8100013 110 | Did not start: orders had gained a field that the check did not send. |
| 4f4edc1 | commands 8100015 60 | Held. |
| 4f4edc1 | protocol 8100015 130, with `member_floods,wrong_clocks,new_committee,steward_floods` | Held, but ended with status 2, since one doctoring did not expect accounts that open later. With that mended, the same record held and all 69 doctorings that applied were caught. |
| 5a9f1d6 | protocol 8100016 500 | Broke `right_dues`, by [a fault of the check](bugs/610-check-charged-accounts-before-they-opened.md). Nothing else broke. |
| 5a9f1d6 | protocol 8100017 `restore_7`, 8100018 `wipe_3`, 8100020 `lose_engine_7`, each 12 and not doctored | Held. |
| 5a9f1d6 | protocol 8100019 12 `snapshots_7_together`, not doctored | Broke `never_framed` and four more, all for one device: [the specification was incomplete](bugs/611-specification-gets-a-device-barred-after-a-loss.md). With the check's client mended, the same seed held. |
| a4b4c5b | protocol 8100031 500 | Held. All 70 doctored records were caught. No node held over 155 MiB. |
| a4b4c5b | commands 8100031 150 | Held. |
| a4b4c5b | protocol 8100032 `snapshots_7`, 8100033 `wipe_4`, 8100034 `needless`, and 422's own 73426 `restore_7`; each 12 and not doctored | Held. |
| 13a9591 | protocol 8100040 45, which got only to `greetings` | 313 and 420. A node held 3,173 MiB. After a stranger's flood the check now allows only the 2.4 GB that SECURITY.md gave, and that record then breaks `memory_bounded` (201). |
| 13a9591 | protocol 8100042 3, with `rush` | 420. **401 was again not shown**: the 105 payments took longer than a grant lasts, and a sync between them read the account. |
| 86363d8 | protocol 8100052 500 | **Failed** by `never_crashes`, since [a paused node was sent SIGHUP](bugs/613-a-paused-node-was-hung-up-on.md) from outside the run. Nothing else broke, and all 68 doctorings that applied were caught. |
| 86363d8 | commands 8100052 150 | Held. |
| 86363d8 | protocol 8100053 75, which got to `in_turn`, `kill` and `rush`; 8100055 12 `snapshots_7_together`; 8100056 12 `restore_7`; none doctored | Held. |
| 86363d8 | protocol 8100054 12 `wipe_3`, not doctored | Broke `no_false_refusal`, by [a fault of the check](bugs/612-check-did-not-know-that-a-loss-supersedes.md). With that mended, the same record held. |
| a9df3ce | protocol 8100061 55, commands 8100061 30 | Did not start: the build had failed, as Go's cache lost files while it ran. |
| 8d3e163 | protocol 8100062 45, which got to `kill_all`, `twins`, `freeze` and `rot`, not doctored; commands 8100062 20 | Held. |
| 86363d8 | The kept records of 8100052 and 8100054, judged again after [a second reader narrowed the excuses](bugs/612-check-did-not-know-that-a-loss-supersedes.md) | As before: the first broke only `never_crashes` (613), and the second held. |
| 15c3c7a | protocol 8200101 500 | Held, through 18 kinds of fault and 185,930 spends. All 66 doctorings that applied were caught. No node held over 147 MiB. |
| 15c3c7a | protocol 8200102 500 | Held, through 23 kinds of fault and 224,904 spends. All 65 doctorings that applied were caught. No node held over 156 MiB. |
| 15c3c7a | protocol 8200103 40, with `damaged`, the one fault that neither of those got to | Held. All 69 doctorings that applied were caught. |
| 15c3c7a | commands 8200111, 8200112 and 8200113, each 150 | Held, with 10,540 commands in all, of which 1,742 were killed. |
| 15c3c7a | protocol 8200121 `snapshots_7_together`, 8200122 `restore_7`, 8200123 `wipe_3`, 8200124 `snapshots_7`, 8200125 `wipe_4`, 8200126 `lose_engine_7`, 8200127 `needless`; each 12 and not doctored | Held, and each committee recovered. |
| 0a10139 | protocol 8300001 500 | Held, through 25 kinds of fault and 237,122 saved spends. All 68 doctorings that applied were caught. No node held over 166 MiB. |
| 0a10139 | protocol 8300002 500 | Held, through 25 kinds of fault and 214,705 saved spends. All 69 doctorings that applied were caught. No node held over 168 MiB. |
| 0a10139 | protocol 8300003 `restore_7`, 8300004 `snapshots_7_together`; each 12 and not doctored | Held, and each committee recovered. |
| 0a10139 | commands 8300005 and 8300006, each 150 | Held, with 6,875 commands in all, of which 1,115 were killed. |

Each seed of 15c3c7a and of 0a10139 was run once, by a model that wrote none of the system's code. None of those runs showed any of [the known issues](../docs/limits.md), which stay open.
The runs of 0a10139 came after the fixes of [183](bugs/183-honest-nodes-resume-in-two-steps.md) and [395](bugs/395-a-smaller-honour-corrects-nothing.md), but do not try their cases: neither program gives an order to honour, or drafts any order in an epoch that is then lost.

## With honours, stolen invitations, thin lines and lost drafts

These runs were by a model that wrote none of the system's code, at a load of 50 to 700. The first two used the checks as they were; the rest have the new cases, and a third program, `losses`.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| 30f4fbb | protocol 8400001 500 | Every promise held, through 25 kinds of fault and 152,787 saved spends. No node held over 149 MiB. But it **ended with status 2**, since [one doctoring changed nothing](bugs/614-a-doctoring-changed-a-payment-that-was-not-there.md). |
| 30f4fbb | commands 8400002 150 | Held, with 3,587 commands, of which 565 were killed. |
| 30f4fbb | protocol 8400003 45, with `kill,storm,freeze` | Held. All 73 doctorings that applied were caught. |
| 30f4fbb | losses 8400004 | **Failed** in `lost_recovery_offline`: both lost orders fell on another member. That is 182, which had not been tried with running nodes. The other five stories held. |
| 30f4fbb | commands 8400005 15 | Held. |
| 30f4fbb | protocol 8400010 170, with `thin_lines,long_outage,mid_handover,new_bylaws,kill_all`; 8400011 12 `wipe_3`; neither doctored | Held. |
| 30f4fbb | The record of 8400001, judged again with 614 mended, and with the later rule that no grant is renewed above its cap | All 72 doctorings that applied were caught. **Broke `cap_counts_the_day`** six times, which is [344](bugs/344-a-grant-is-renewed-above-its-cap.md). |
| 7566163 | losses 8400013 | Held, now that 182 is fixed. |
| 7566163 | protocol 8400012 260, with `damaged,mid_handover,rush,slow_clock,storm,new_bylaws,kill,twins` | Held. All 72 doctorings that applied were caught. |
| 30f4fbb | protocol 8400014 40, with `kill`, not doctored, and with the cases for R13 and Q7 put into a copy of the check that speaks its formats | **Broke** `receipts_settle` (475) and `keys_limited` (250), as it should. |
| aa30100 | protocol 8400015 400; 8400018 12 `restore_7`, not doctored | **Both broke `paid_once`**, by [a fault of the check](bugs/615-check-did-not-know-of-granted-at.md). With that mended, the same records held. The first had 19 faults and 133,143 saved spends, and all 72 doctorings that applied were caught. |
| aa30100 | commands 8400016 150; losses 8400017 | Held, with 2,904 commands in the first, of which 804 were killed. |
| de88f38 | protocol 8400019 500 | **Broke `no_false_refusal`** once, by [what we take for a fault of the check](bugs/616-check-blamed-a-node-that-was-behind.md). Nothing else broke, through 21 faults and 188,950 saved spends, and all 76 doctorings that applied were caught. With the new excuse the same record held, and they were caught again. |
| de88f38 | commands 8400020 150; losses 8400021; protocol 8400022 12 `snapshots_7_together`, not doctored | Held. |

To see that the new cases can fail, one build of 30f4fbb had seven faults planted. It lacked the fixes of 204, 307, 309 and of 380 and 180, trimmed the log as in 401, did not repeat a killed `pay`'s answer, and had its tills doubt nothing after a loss.

| Program, seed and seconds | Result |
|---|---|
| protocol 8400006 10, with `thin_lines` | Broke `stopped_keys_wait` and `no_false_refusal` (309), and `invitations_tell` (307). **204 was not shown**: the steward's queries were too short to fill the lines. |
| protocol 8400008 10, with longer queries | The same, and `floods_shut_nobody_out` (204): none of 15 devices got an update in 30 s. |
| losses 8400007 | All six stories failed. |
| commands 8400009 1 | Failed twice: 13 payments that were killed and run again were made but reported as refused, and the paid request got `history_lacks` in place of `already_paid`. Neither was paid twice, since other guards remained. |

`honoured_is_paid`, the limit of 1.5 GB and the narrower excuses were seen to fail only on doctored or made-up records. No story has a liar that holds the time back, as in 181.

## Seed 4851, with stretches and the screen

| Commit | Program, seed and seconds | Result |
|---|---|---|
| The fixes of 475 and 250, before they were merged | protocol 4851, by their author, at a load of 500 to 600 | **Broke `receipts_settle` 185 times**, by the author's account. Neither its record nor its log was kept, so **its cause is not known**; but [see below](#starved-runs). |
| The same, some ten minutes later | protocol 4851, by their author | Every receipt that was followed settled or failed rightly: 2,695 were paid. Broke `paid_once` once, for a typed payment, with the message of [615](bugs/615-check-did-not-know-of-granted-at.md). Only its log was kept. |
| With the fixes of 486 and 487 | protocol 4851 90, not doctored, by a second reader, at a load of 160 to 250 | Held, through a handover, a power cut, wiped disks and full ones. |
| The same | protocol 4851 60, on one core at the lowest priority | No verdict. It was stopped after five minutes, its commands having been deleted by mistake. Its first flood took 286 s, against 19 s in the run above. |

The check gives its devices about 35 s in all to settle what they hold when the faults end, and counts each receipt that is left as a breach. So a starved run can break `receipts_settle` with nothing wrong.
That is the likely cause of the first result, but it is not shown, and the later runs do not clear it: a seed fixes the faults, but not the timing.

## The check of 2b2c00e

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 140 to 350.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| 2b2c00e | protocol 8400031 500 | Held, through 24 kinds of fault and 173,028 saved spends. All 77 doctorings were caught. No node held over 184 MiB. Two refusals were excused as those of [a node that was behind an enrolment](bugs/616-check-blamed-a-node-that-was-behind.md). |
| 2b2c00e | protocol 8400037 500 | Held, through 19 kinds of fault and 117,542 saved spends. All 76 doctorings that applied were caught. No node held over 156 MiB. |
| 2b2c00e | protocol 8400058 20, with `new_bylaws`, the one fault that no other run got to; not doctored | Held. |
| 2b2c00e | commands 8400032, 8400038 and 8400039, each 150 | Held, with 11,320 commands in all, of which 2,649 were killed. |
| 2b2c00e | losses 8400033 | All six stories held. |
| 2b2c00e | protocol 8400051 `wipe_3`, 8400052 `wipe_4`, 8400053 `lose_engine_7`, 8400054 `needless`, 8400055 `restore_7`, 8400056 `snapshots_7`, 8400057 `snapshots_7_together`; each 12 and not doctored | Held, and each committee recovered. |

The client's fix of [646](bugs/646-an-offline-refusal-waits-two-seconds.md) came after that commit, so none of these runs had it. None showed any of [the known issues](../docs/limits.md), which stay open.

## The check of 7996ed3

This commit has the fix of 646. Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 20 to 40.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| 7996ed3 | protocol 8400063 120, not doctored | Held, through 55,837 saved spends and six faults: `mid_handover`, `wiped`, `steward_floods`, `twins`, `greetings` and `slow_clock`. No node held over 96 MiB. One refusal was excused as that of [a node that was behind an enrolment](bugs/616-check-blamed-a-node-that-was-behind.md). |
| 7996ed3 | commands 8400061 150 | Held, with 4,399 commands, of which 998 were killed, and 17 faults. |
| 7996ed3 | losses 8400062 | All six stories held. |

This check was shorter than the one before: it had 6 of the 30 kinds of fault, and none of the seven disasters. No run aimed at the case of 646, or timed a refusal.

## The check of c0fc6c1

Each seed was run once, by a model that wrote none of the system's code, at a load of about 100 to 400. The checks gained the fault `order_floods`, three stories of losses, and `tills`.
6ee040a has later fixes, those of 343, 489, 490, 619 and 672 among them.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| c0fc6c1 | protocol 8500002 500; 8500012 130, with the eight faults that the first did not get to | Held, through all 31 kinds of fault and 249,893 saved spends. All 76 and 78 doctorings that applied were caught. No node held over 165 MiB. In a flood of copies, it took some 45 s until both orders had been answered. Three refusals were excused as in [616](bugs/616-check-blamed-a-node-that-was-behind.md). |
| c0fc6c1 | protocol 8500007 5, with `order_floods` | Held. All 78 doctorings that applied were caught. |
| c0fc6c1 | commands 8500004 150 | Held, with 3,667 commands, of which 812 were killed. |
| c0fc6c1 | losses 8500003; tills 8500001, which lacked `old_heights`; 8500009, with that alone; 8500019, with that and `missed_handover` | Held. The first try of 8500001 did not start, by a mistake in the new code. |
| c0fc6c1 | protocol 4851 90, on two cores, not doctored | **Broke `cap_counts_the_day` and `orders_hold`**: [770](bugs/770-a-bounce-does-not-count-against-a-cap.md). Every receipt settled. |
| 6ee040a | tills 8500013 | **Failed** in `old_heights`: [771](bugs/771-joining-times-out-though-all-answer.md) and [772](bugs/772-a-read-is-refused-for-an-old-time.md). The other seven stories held. |
| 6ee040a | tills 8500018, with `old_heights` alone | **Failed** in the same way. It was run to see whether the handover before it mattered. |
| 6ee040a | losses 8500014 | All nine stories held. |
| 6ee040a | commands 8500016 150 | Held, with 5,247 commands, of which 1,041 were killed. |
| 6ee040a | protocol 8500015 500 | Held, through 29 kinds of fault, `order_floods` among them, and 201,973 saved spends. All 79 doctorings were caught. No node held over 234 MiB. |

To see that the new stories can fail, they were run against 30f4fbb, on the seeds 8500005 and 8500009. `long_receipts` and `long_fork` (475), `old_heights` (617), `silent_nodes` (663) and `same_recovery_offline` (345) failed, and `busy_till` found no shelf.
`new_cap`, `new_phone`, `missed_handover`, `full_disk` and `same_recovery` held there too, and `order_floods` was not tried there, so those have not been seen to fail.
Still not tried from outside: forged receipts, a tampered payer's old payment under a new grant, a damaged shelf, a quorum that has missed a handover, a time that is held back, the wallet and the console.

### Starved runs

These tried to bring back what seed 4851 once showed. Each ran on one or two cores, which busy loops then shared. None was doctored. When its time is up, the check now goes on, and notes what settles afterwards.

| Commit | Seed and seconds of `protocol`; cores and loops | Result |
|---|---|---|
| c0fc6c1 | 8500006 40; one core, no loops | Held. |
| c0fc6c1 | 8500008 50; one core, 14 loops | **Broke** `receipts_settle` 10 times, `eventually_confirmed` twice, and `comes_back`. |
| c0fc6c1 | 8500010 50; one core, 4 loops | **Broke** `receipts_settle` 10 times, and `eventually_confirmed` 14. |
| c0fc6c1 | 8500011 60; two cores, 16 loops from the last fault on | **Broke** `receipts_settle` 207 times, `eventually_confirmed` 68, and `comes_back`. |
| 6ee040a | 8500017 60; two cores | Held. It had ended before its loops began. |

**In all three that failed, every one of those receipts and logs then settled**, rightly and once, with no node restarted. In two of them the steward's orders that give waiting spends their credit, 22 and 19 of them, were still unanswered when the time was up.
So starving alone breaks `receipts_settle` as often as that run did, with no receipt stuck. It is the likely cause, but the lost record cannot be judged again, and these runs also broke `eventually_confirmed`, of which its author said nothing.

## The check of bf5a946

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 60 to 310. The 31 kinds of fault were split between two runs with `--faults`, and both had `order_floods`.

| Commit | Program, seed and seconds | Result |
|---|---|---|
| bf5a946 | protocol 8600001 500 | Held, through 16 kinds of fault and 139,341 saved spends. All 74 doctorings that applied were caught. No node held over 180 MiB. |
| bf5a946 | protocol 8600002 500 | No promise was broken, through 16 kinds of fault and 113,028 saved spends. No node held over 181 MiB. But the run **failed**, for one doctoring of 76 was missed, by [a fault of the check](bugs/960-a-doctoring-that-broke-nothing.md). When the same record was judged again with that fixed, all 76 were caught. |
| bf5a946 | commands 8600003, 8600004 and 8600005, each 150 | Held, with 7,464 commands in all, of which 2,128 were killed. |
| bf5a946 | losses 8600006 | All nine stories held. |
| bf5a946 | tills 8600007 | All eight stories held, `old_heights` among them. |
| bf5a946 | protocol 8600011 `wipe_3`, 8600012 `wipe_4`, 8600013 `lose_engine_7`, 8600014 `needless`, 8600015 `restore_7`, 8600016 `snapshots_7`, 8600017 `snapshots_7_together`; each 12 and not doctored | Held. |

None of these runs had what came after that commit: the change to which answers to an order are believed (fc1f800), the same change in the check's own client (be62e5a), and two changes for slow links between nodes (5e5c889 and f6b9ecf). None showed any of [the known issues](../docs/limits.md), which stay open.

Two more things belong to the record. A run of `protocol` for 30 s, on seed 930, failed because one doctoring was missed; its record was not kept, and the cause was not shown.
And six runs at a0af2978, on the seeds 8700001 to 8700006, were under way when the machine was shut down. They have no result.

## The check of a0af2978

Five testers, who had written none of the code, each took a part of the system for up to an hour, at a load of 30 to 320. [Their page](testers.md) has what the other four ran. The fifth held a record to every promise, and ran each seed once.

| Program and seeds | Result |
|---|---|
| protocol 8710001, 8710002, 8710101 and 8710102, each 500 | Held, through 565,012 saved spends and 89 faults. Each pair had all 31 kinds. Every doctoring that applied was caught. |
| protocol 8710033 300, with eight kinds of fault of disks and handovers | Held, through 103,818 saved spends. |
| commands 8710005 to 8710007 and 8710105 to 8710107, each 150 | Held, with 19,594 commands, of which 4,423 were killed. |
| tills 8710003 and 8710103; losses 8710004 and 8710104 | All stories held. |
| each of the seven disasters twice: 8710008 to 8710014, and 8710108 to 8710114 | Held. |

The tester then wrote checkers for what those programs leave out. They have controls, but do not doctor their records, and are not in the project.

| What, and seeds | Result |
|---|---|
| Real devices under power cuts, damaged logs and two forging liars: 8710015, 8710016, 8710032 | The first **failed**, and led to [880](bugs/880-paid-twice-after-the-last-fsync.md); its two other alarms were the checker's errors. The second held. The third **failed** once, as the checker misread a till's terms, and was not run again. |
| Commands whose own disk fails or loses power: 8710019, 8710020, 8710029 | **Failed**: [882](bugs/882-when-the-callers-own-disk-fails.md). |
| The known issues: 8710017, 8710018, 8710024 to 8710026, 8710028, 8710030, 8710031 | **Ten of the eleven broke their promises**, twice each, and not in their controls: 140, 141, 355, 412, 419, 423, 425, 435, 710 and 972. In 140 three disks went back, and a confirmed 10.00 read as 0. 251 did not show in two tries. |
| Turns of the month, a refused change, a rolling restart, an impostor, replaced keys, and 45 disk errors of nodes: 8710021 to 8710023 | Held. |
| The wallet's storm, 8710027 | Held. |

Not checked from outside: that a receipt hides the balance (R6), traffic that is altered in flight (S2), the console's keys (S6), a crash of the wallet while it joins (W4), the frozen old blocks (N11), a clock that is corrected across a reboot (D5), the whole burst, and liars in consensus other than twins.

## The check of bd2053e6

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 20 to 140. No promise was broken, but one run of the fourteen failed.

| Program and seeds | Result |
|---|---|
| protocol 8720001 and 8720002, each 500 | Held, through 286,461 saved spends and 44 faults, of all 31 kinds between them. In each, all 77 doctorings that applied were caught. No node held over 217 MiB. Two refusals were excused as in [616](bugs/616-check-blamed-a-node-that-was-behind.md). |
| commands 8720005 to 8720007, each 150 | Held, with 9,628 commands, of which 2,172 were killed. |
| tills 8720003 | All eight stories held. |
| losses 8720004 | **Failed** to finish, by a fault of the check. Seven stories held, `same_recovery` stopped, and `same_recovery_offline` did not run. |
| each of the seven disasters: 8720008 to 8720014 | Held. Every doctoring that applied was caught. |
| losses 8720015, with the check mended | All nine stories held. |

Those two stories give the nodes an order to recover that they have used. Since the fix of [777](bugs/777-the-same-order-again.md) a node notes such orders in `used-orders/`, which the check did not put back with `data/`. So `recover` refused with `superseded`, as the runbook says it will.
The two stories now put that folder back too, as a snapshot of the whole disk would. What they demand is unchanged. They have not been seen to fail since that change.

None of these runs had the fixes that came after that commit. None showed any of [the known issues](../docs/limits.md), which stay open.

## The check of ac0704ee

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 20 to 90. One run of the fourteen failed. Its record shows a fault of the check, and no broken promise.

| Program and seeds | Result |
|---|---|
| protocol 8730001 500 | Held, through 32 faults. All 79 doctorings were caught. No node held over 203 MiB. |
| protocol 8730002 500 | **Failed**: it broke `honoured_is_paid` once, by a fault of the check. All else held, through 27 faults, and all 77 doctorings that applied were caught. The two runs had 360,142 saved spends, and all 31 kinds of fault between them. |
| commands 8730005 to 8730007, each 150 | Held, with 13,350 commands, of which 2,660 were killed. |
| tills 8730003; losses 8730004 | All eight and all nine stories held. |
| each of the seven disasters: 8730008 to 8730014 | Held. |

The check honours a spend, hands it in again, and demands that it is confirmed by the height of the answer. Here the order to honour spend 3 of device 321 was carried out at height 1065.
The hand-in then went to node 6 during a partition, and was answered with the true confirmation of an earlier copy of the same bytes: `no_credit`, at height 1058, before the order.
The first copy that the record shows after the order was accepted at 1070, later ones got `already_confirmed`, and the payee was told that it was paid.
So `let_through` in `checks/protocol/office.py` should hand in until the answer is from after the order. That was [mended later](#the-old-answer-of-seed-8730002), and the seed was not run again.

None of these runs had what came after that commit. [The known issues](../docs/limits.md) stay open.

## The check of c0794c05

Each seed was run once, by a model that wrote none of the system's code, at a load of about 30 to 320. All fourteen runs of the checks held. Other scripts found one new bug, [290](bugs/290-an-old-verdict-keeps-a-receipt-unpaid.md), and showed fifteen of the eighteen known issues breaking their promises.

| Program and seeds | Result |
|---|---|
| protocol 8740001 and 8740002, each 500 | Held, through 337,161 saved spends and 55 faults, of all 31 kinds between them. All 79 and 76 doctorings that applied were caught. No node held over 196 MiB. |
| commands 8740005 to 8740007, each 150 | Held, with 12,815 commands, of which 2,615 were killed. |
| tills 8740003; losses 8740004 | All eight and all nine stories held. |
| each of the seven disasters: 8740008 to 8740014 | Held. Every doctoring that applied was caught. |

### The old answer of seed 8730002

The check was wrong. A hand-in has no nonce, and a node that is behind answers it with the confirmation of the first block that it then applies with those bytes. The protocol does not say that a hand-in's verdict is new. That seed's record was not read again, but its failure was brought back on purpose.
The check now asks the same node again if its answer is from no later than the order. If the node repeats that answer, it is judged as before. No limit, wait or seed was changed.

In the runs marked *deaf*, one node heard nothing during an honour, and was then given the hand-in. The planted faults were in builds of the node, and those runs had only partitions. Only 8740052 and 8740057 were doctored, and all that applied was caught.

| Check | Seed and seconds of `protocol`; nodes | Result |
|---|---|---|
| old; a draft | 8740031 and 8740032; deaf | Did not start, by a mistake in the script that makes a node deaf. |
| old | 8740051 45; deaf | Held, but no old answer came. |
| old | 8740058 150; deaf | 14 old answers came. **Broke** `honoured_is_paid` 14 times, and `stopped_keys_wait` 10, since the order was then repeated before its spend was paid. |
| a draft, which asked any node again | 8740033, 8740034 and 8740035, each 25; the first three planted faults below | Each broke `honoured_is_paid`, as it should. |
| the same | 8740036 25; the fourth | **Held, and should not have.** It had only two honours, but asking another node would also let such a fault through. So the check now keeps to the same node. |
| new | 8740052 45 and 8740059 150; deaf | Held, through 1 and 10 old answers. |
| new | 8740057 150, with `partition,freeze,kill,storm,twins,new_committee` | Held, through 14 honours and 54,721 saved spends. |
| new | 8740053 20; an honour lets nothing through | Broke `honoured_is_paid`, as it should. |
| new | 8740056 20; it lets a cent too little through | The same. |
| new | 8740055 20; only a second hand-in is paid | The same. |
| new | 8740054 60; each node repeats its first answer to a hand-in for ever | The same. |

A real till that is given such an old `no_credit` keeps the receipt, and says that it waits. On the command line, the next sync had it paid, once.
But a client kept to the node that had last answered it, so one liar could give it the old verdict for ever. That is 290.

### What the checks leave out

These scripts have controls, but do not doctor their records, and are not in the project.

| What, and seeds | Result |
|---|---|
| One liar that drops hand-ins and repeats old verdicts: 8740021, 8740022 | **Failed**: 290. At a till that kept its client, an honoured spend and a long receipt were each unpaid after 30 syncs. With a new client for each sync, or no liar, the first sync paid them. |
| The same in the wallet, twice | **Failed**: unpaid after ten visits of one sync each. A visit of 50 s paid it, and with no liar the first did. |
| The same till with 290's fix, at ae50bc98: 8740023 | Held. The first sync paid both. |
| Bytes altered in flight 563 times, with 14 other faults: 8740061. Indexes or checkpoints deleted or damaged 16 times, on up to all seven nodes: 8740062 | Both **failed**, by an error of the checker: 16 altered receipts were taken, each changed only in a handover that it carried, which `protocol` excuses too. All else held. Two tills that stayed open were paid once for each sale, twelve receipts showed no other amount or balance in clear, and a grant came within about 3 s of each damage. |
| Real devices under 129 power cuts, 246 damaged logs and two forging liars: 8740063 | Held. |
| A till that stays open through two accepted losses: 8740041, 8740048 | The first **failed**, as the checker did not allow the doubt `lost_grant`. Every sale was paid once in both. |
| An impostor, a refused change, rolling restarts and turns of the month: 8740064. 49 disk errors of nodes: 8740066. A node with no seat: 8740067. Replaced keys: 8740069 | Held. |
| Commands whose own disk fails or loses power: 8740068 | **Failed** only for the picture of `--qr-file`, which [882](bugs/882-when-the-callers-own-disk-fails.md) leaves unsynced on purpose. |
| The wallet with no network, in two tabs, and killed as it joins, pays and changes its lock: 8740044, 8740046 | The first **failed**, by errors of the script: it read the wallet's state too soon, and did not wait after wrong tries. The second held. In the first, the console neither stored nor sent the steward's key. |
| Known issues: 8740041 to 8740045, 8740047, 8740048, 8740065 | **140, 141, 355, 412, 419, 423, 425, 435, 710, 872, 892, 903 and 972 broke their promises**, and not in their controls. 8740042 stopped before 710 and 140, by a mistake in the script, so 8740043 ran those. |
| 911 and 955, with no seed | **Both broke their promises**, and not in their controls. In 955 a confirmed 40.00 read as 0. It did not show in a first try, or its control, in which two of the five nodes had blocks from after the recovery. |
| 251: 8740067. 956, with no seed | 251 did not show, at 4,000 calls a second to one node. Nor did 956 itself: the change was already certified, so four nodes refused the order as stale, and nothing was confirmed. With no change, the committee recovered. |

Not checked from outside: 902, the frozen old blocks and an upgrade between two builds (N11), a clock that is corrected across a reboot (D5), the wallet's updates (W3), a rebuild of a large index, the whole burst, and liars in consensus other than twins.
Except for 8740023, none of these runs had what came after that commit. One more run was of 96732663, with the mended check: protocol 8740070 70, with `partition,kill,freeze,wiped,new_bylaws`. It held, through 43,798 saved spends and 14 honours, and all 77 doctorings that applied were caught.

## The check of ea04d91a

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 50 to 190. All fourteen runs held.

| Program and seeds | Result |
|---|---|
| protocol 8750001 and 8750002, each 500 | Held, through 337,888 saved spends and 54 faults, of all 31 kinds between them. All 78 and 77 doctorings that applied were caught. No node held over 192 MiB. |
| commands 8750005 to 8750007, each 150 | Held, with 12,440 commands, of which 2,674 were killed. |
| tills 8750003; losses 8750004 | All eight and all nine stories held. |
| each of the seven disasters: 8750008 to 8750014 | Held. Every doctoring that applied was caught. |

None of these runs had what came after that commit, and none aimed at [the known issues](../docs/limits.md).

### The missed doctoring of seed 85204

Two short runs came before those, and were made by someone else. Their commits are not recorded here.

| Program and seed | Result |
|---|---|
| protocol 85202 | **Died** when the machine's disk filled. It has no verdict. |
| protocol 85204, with `kill,storm` | No promise was broken, through five faults and 31,661 saved spends. But the run **failed**, for it missed the doctored record "a run moved to a later height". |

The checker had a hole. Device 54 had two runs in block 57, and the doctoring moved the first, entries 24 to 27, to a far later height. That does break B3, since the device had been told at 57 that they were confirmed.
But the checker searched the heights of a device's entries as if they were sorted, and never demanded that they were. The search stepped over the moved entries. Other checks objected to that record, but not `never_reversed`, which must.

Now each confirmation is held against the height of every entry, which is the same rule as before wherever the history is in order. A history whose heights go back breaks `no_gaps`, and a new doctoring shows that.
The doctoring had a flaw too, which did not show here. It could pick a run that came after the only sync of that block whose answer the device got, and no answer need contradict the move. It now picks one that the device was told of.
No limit, timing, workload or seed was changed. `TestARunThatIsMovedOutOfOrderIsNoticed` fails with the old checker.

No seed was run again. These are kept records, judged again:

| Record | Result |
|---|---|
| 85204, with the mended check | Held. All 78 doctorings that applied were caught. |
| 85204, with each of 30 runs moved in turn; 16 of them shared a block with another of the same device | The old `never_reversed` **missed 9**, all among those 16. The new one missed none. |
| 8750001, 8750002, and 8750008 to 8750014, which the old check had judged above, with the mended check | All nine held. Every doctoring that applied was caught. |

The short run on seed 930 also missed a doctoring. Its record was not kept, so its cause is still not known: it may have been this, or [960](bugs/960-a-doctoring-that-broke-nothing.md).

## The check of 91000a07

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 30 to 340. All fourteen runs held. The checker had the fix of [865](bugs/865-the-checker-searched-an-unsorted-history.md).

| Program and seeds | Result |
|---|---|
| protocol 8760001 and 8760002, each 500 | Held, through 329,813 saved spends and 54 faults, of all 31 kinds between them. All 80 and 78 doctorings that applied were caught. No node held over 189 MiB. |
| commands 8760005 to 8760007, each 150 | Held, with 14,082 commands, of which 2,920 were killed. |
| tills 8760003; losses 8760004 | All eight and all nine stories held. |
| each of the seven disasters: 8760008 to 8760014 | Held. Every doctoring that applied was caught. |

Four runs of scripts in Chromium tried the fix of [995](bugs/995-two-tabs-call-one-sale-good.md), and found what it leaves. They have no seeds or faults, and are not in the project.

| What | Result |
|---|---|
| The script that showed 995 | Held. The second tab warned in both sales, and the control was good once. |
| One tab: 27 sales that were noticed, scanned, or both within moments | Held. Each was called plainly good, once. |
| One tab: four sales in two parts | Held. Each ended plainly good. |
| Two tabs: 21 sales, most of them timed to race | **Failed** R3 in six: [866](bugs/866-a-scan-hides-the-warning.md). Each time, the tab that noticed the sale was given a code within 5 ms of learning of it, and both tabs called it plainly good. The other 15 held. |

None of these runs had what came after that commit, such as the change to the node for [258](bugs/258-quick-blocks-leave-a-slower-node-behind.md), and none aimed at [the known issues](../docs/limits.md) of that time.

## The check of 30fa122a

Each seed was run once, side by side, by a model that wrote none of the system's code, at a load of about 65 to 340. All fourteen runs held.

| Program and seeds | Result |
|---|---|
| protocol 8770001 and 8770002, each 500 | Held, through 305,839 saved spends and 38 faults, of all 31 kinds between them. All 80 and 75 doctorings that applied were caught. No node held over 180 MiB. |
| commands 8770005 to 8770007, each 150 | Held, with 9,653 commands, of which 2,420 were killed. |
| tills 8770003; losses 8770004 | All eight and all nine stories held. |
| each of the seven disasters: 8770008 to 8770014 | Held. Every doctoring that applied was caught. |

Seven more runs asked whether the fix of [258](bugs/258-quick-blocks-leave-a-slower-node-behind.md) stalls or slows a committee. Each had seven nodes and 25 devices, and they shared three cores, so their times are rough.
They timed syncs, and no checker judged them. Their scripts are not in the project. Where two seeds are given, the second is of 91000a07, which lacks the fix.

| What, and seeds | Result |
|---|---|
| Two silent nodes, links of 150 to 300 ms, slow fsyncs, restarts and catching up: 8770021, 8770022 | The builds were alike, but for one catching up, which took 37 s with the fix and 11 s without, when blocks came at 17 and 7 a second. With two nodes dead and each fsync of a needed one taking 600 ms, **neither confirmed anything for the 18 s** that this lasted. The last step of both **failed**, by an error of the script, which did not start every node. |
| That last step, a restart of all on slow disks and links; then the fsyncs of 600 ms for 100 s: 8770025 | All were back in 3.5 s. With the slow fsyncs, nothing was confirmed for 20 to 30 s, and then the median sync took 6 to 8 s. |
| That catching up, six times, with both builds side by side: 8770026, 8770027 | 9 to 10 s with the fix, and 9 to 16 s without. |
| Only the archive's fsync takes 0.3 to 3 s, on one needed node or on all, so that the new pause is reached: 8770023, 8770024 | No stall. Outside restarts, the lead was at most 12 blocks, and 18 without the fix. The median sync took up to a third longer: 1.9 s against 1.4 s. One catching up took 9.5 s against 4.5 s. |

None of these runs had what came after that commit, and none aimed at [the known issues](../docs/limits.md). The fix was not tried with costly blocks or the whole burst.

## The check of 820dc5dc

Each seed was run once, by a model that wrote none of the system's code, at a load of about 150 to 260. Every node was a process of its own. No new bug was found. Fourteen known issues were tried, and each broke its promise.

| Program | Seeds | Result |
|---|---|---|
| protocol, 500 s each, with half of the kinds of fault each | 8780001, 8780002 | Held, through 201,316 saved spends and 35 faults of 29 kinds. All 77 and 75 doctorings that applied were caught. |
| protocol, 130 s, with `greetings` and `mid_handover`, which those did not get to | 8780015 | Held, through 59,771 saved spends. All 79 doctorings that applied were caught. |
| tills; losses | 8780003; 8780004 | All eight and all nine stories held. |
| commands, 150 s each | 8780005 to 8780007 | Held, with 6,602 commands, of which 1,697 were killed. |
| each of the seven disasters | 8780008 to 8780014 | Held. Every doctoring that applied was caught. |
| protocol, 420 s each, with new faults that overlap: twins with crashes or a handover, wrong clocks with a handover, a rush in a storm, indexes lost on up to all seven, three handovers with two nodes down, and many short pauses | 8780091, 8780092 | Held, through 418,471 saved spends and 56 faults. All 78 doctorings that applied were caught in each. |
| commands, 150 s, with two liars that also alter replies and repeat old ones | 8780024 | Held, with 2,645 commands, of which 709 were killed. |

### What the checks leave out

These scripts are not in the project, and do not doctor their records. Those that set a clock use the build of `clocks.py`.

| What | Seeds | Result |
|---|---|---|
| Real devices while nodes fail and two lie: bills in parts (R10), terms and bars (R11), tills for staff (D10), copies (D16), four `pay`s at once, damaged logs and power cuts (D1), three tills and the wrong payee (R3), altered receipts (R6), a thief (S4), recouping (M4), and keys in the nodes' logs (S6) | 8780021 | **Failed** in three of 56 stories, by an error of the checker: a payer that synced within a minute may pay beyond a till's terms. |
| The same, without that demand | 8780022 | All 112 stories held, with 360 damaged logs, 54 power cuts, 528 payments at once and 27 faults of nodes. |
| The same, with altered and old replies from the two liars, and altered names in requests (Q6) | 8780023 | 85 stories held. One **did not finish**, by an error of the script, which tried to damage a log beyond its end. |
| A refused change of committee (N6); what `status` says is to spare, with broken links (N15); an impostor with another key (S2); three turns of the month (M1, M2) | 8780031 to 8780034 | Held. |
| An upgrade node by node under load, from 91000a07 and from ea04d91a (N11) | 8780035, 8780075 | Held. None of 300 syncs failed, and every audit passed. The rules did not change, and the first pair of builds is nearly alike. |
| The wallet in Chromium while nodes are killed: no network, a browser killed as it pays or sets its lock, two tabs that race, wrong tries and the sheet (W1, W2, W4, W5) | 8780081 | Those held, with 21 sales. The story of an update **failed** to try anything, since its two releases had the same files. |
| The same, and an update from ea04d91a with one file cut short (W3) | 8780082 | Held. |

### Known issues

Each had a new committee with no other load, and a control without its trigger.

| Issues | Seeds | Result |
|---|---|---|
| 355, 419, 423, 425, 435, 859, 412, 994, 943 | 8780041 to 8780049 | **Each broke its promise.** In 943 a confirmed 40.00 was gone. 412 had a new boot id in place of a reboot. |
| 947, 988, 916, 141 | 8780051 to 8780054 | **Each broke its promise**: nothing was confirmed for the 60 s that the script waited. |
| 710 | 8780050, 8780076 | The first did not show it: the script gave a later order for the same limit. Without that, the second **broke its promise**. |
| The fourteen controls | 8780055 to 8780068 | Held. |

### Not checked

- The known issues 140, 251, 257, 866, 875, 903, 913, 956, 972, 985 and 986.
- B7 and B8 at full size, N14 on a full ledger, and the rebuilding of a large index (U5).
- Liars in consensus other than twins (B1, S1).
- A change of the rules, a node that lacks them, and the frozen old blocks (N11).
- Bytes that are altered in flight by an outsider (S2), the console (S6, O9), and an invitation's 30 days (O6).
- In the wallet: a lying node and foreign code (W3), a crash while joining (W4), a power cut, passkeys, and other browsers.
- R6 only as far as that no other payment's reference is in clear, and that altered receipts bar nobody. A receipt's sealed part was not attacked.

### The list of promises

The saved list is of 13a9591. `checks/PROMISES.md` has all of it and more, and was used too. The README, the runbook and the pages on the command line, money, devices, storage and the wallet now also promise these, which neither list names:

| Promise | Checked |
|---|---|
| Any step of a recovery can be repeated | Broken by 947 and 916 |
| An order to recover is carried out only once | Broken by 943 |
| What moves money happens once under its name, and a repeat does nothing | By `commands`; broken by 859, which moves no money |
| A node votes and takes syncs while its index is built again | Only that all came back, in 8780091 and 8780092 |
| After `maybe_saved`, the same command does nothing twice | Only a full disk, in `tills` |
| Only one device may refund a payment | By `commands` and `tills` |
| A till calls good at most five of an account's largest grants | No |
| An import stops at a name that is there twice | No |
| A member's change of key voids the stewards' replacement only once | No |
| In the wallet, *Cancel* stops a payment, and a frozen tab keeps no other from paying | No |

## The checks of e4696499 and 7f668970

The same fourteen runs, twice more, with each seed run once. The nodes have not changed since. The client has, in the last step of `device retire`.

| Commit and load | Program and seeds | Result |
|---|---|---|
| e4696499, up to 370 | protocol 8790001 and 8790002, each 500 | Held, through 325,526 saved spends and 43 faults of all 31 kinds. |
| | tills 8790003; losses 8790004; commands 8790005 to 8790007; the seven disasters, 8790008 to 8790014 | Held, with 6,610 commands, of which 1,899 were killed. |
| 7f668970, up to about 140 | protocol 8800001 and 8800002, each 500 | Held, through 350,146 saved spends and 49 faults of all 31 kinds. |
| | tills 8800003; losses 8800004; commands 8800005 to 8800007; the seven disasters, 8800008 to 8800014 | Held, with 7,651 commands, of which 2,063 were killed. |

Every doctoring that applied was caught. These runs do not try the known issues.

## The check of b05f1f4b

This commit has version 2 of the rules, the restart, mirrors and the table of sales. The checks were read, mended and run by a model that wrote none of the system's code.

### What porting had weakened

| The port | Why it showed less | Now |
|---|---|---|
| `losses` opened the next account under a new number. | In three stories the lost drafts named a vacant number, so they were refused whether or not the loss had voided them. | The stewards reopen that number first. |
| A disaster's recovery was signed again until it worked. | One order used to have to survive every cut and crash. | It is signed again only after a frozen node has restarted, which voids a draft by design. |
| `commands` gave `levy charge` in place of `levy set --now`. | Neither that command nor a corrected rate was tried. | Both are. |
| `losses` took any error as the refusal of a used order to recover. | A timeout passed. | The nodes' own refusal must be in the message. |

Of the promises, only N8 and D14 were reworded, and N16 was added. N8 still says "every block" of the archives that are kept, since unproven blocks are given up only by leaving their node out.
In `tills`, a lost phone's successor must now doubt a new typed payment, where it had to call it good. That is the cost of the fix of 435, and the story still demands that the payment of its own request is good.

### What was mended

- A run finishes its first round of faults, and fails if a kind was missed or skipped. There are two new kinds, so **earlier seeds now give other faults**.
- `slightly_slow_clock` shows [141](bugs/141-four-clocks-against-one.md), and the run fails if it does not.
- [A steward's removal voids invitations](bugs/1170-check-forgot-that-a-removal-voids-invitations.md).
- Any refusal of an order to pay, any recall, and any refusal of a handover were excused. Each now needs [its cause in the record](../checks/protocol/README.md), and no handover is drafted again. `commands` demands a cause for `superseded` and `not_owed`.

Another model read the first of these commits, 3583f250, and found it stricter. Three gaps that it found were then closed; nobody else has read those changes, the new disaster or the two new checks of `commands`. These remain:

- `over_budget` is excused once a device has signed 2 MiB, with no account of the refill. No run below met that verdict, so `member_floods` did not reach the budget.
- An honour's `not_owed` is excused by the time that has passed, and not by a reading.
- A handover may be put off during any fault, whichever nodes that fault touches.
- `commands` demands of its other refusals only that they are final.

### The runs

The load was about 150 to 320. Seed 8900001 is `make check-outside`, with its programs side by side.

| Program and seed | Result |
|---|---|
| protocol 8900001 900 | Held, through all 33 kinds of fault and 193,978 saved spends. All 81 doctorings that applied were caught. No node held over 237 MiB. This seed has no dues. 141 showed, but **no node gave its status within 2 s** meanwhile, so the demand that none says `ready` showed nothing. The check now waits 30 s, and fails such a run as incomplete. |
| commands 8900001 150 | Held, with 2,871 commands, of which 725 were killed. Its record also held when judged again for the causes of refusals. |
| losses 8900001; tills 8900001 | All nine and all eight stories held. |
| protocol 8900002 12 `mirror_7` | **Ended with status 2** before the disaster, since the new check misread the mirror's log. With that mended, the same seed held: all seven disks were lost under load, and the ledger came back from one mirror. All 65 doctorings that applied were caught. |
| protocol 8900003 1, with `slightly_slow_clock,new_steward`, not doctored | Held. All five nodes said `no_quorum` while 141 showed. |
| protocol 8900004 `wipe_4`, 8900005 `lose_engine_7`, 8900006 `restore_7`, 8900008 `snapshots_7`, 8900009 `needless`, 8900010 `wipe_3`; each 12 and not doctored | Held, and each committee recovered. |
| losses 8900007 `same_recovery`, with the nodes' refusal demanded | Held. |
| protocol 8900011 150, **on f70a07dc**, with dues and ten kinds of fault | Held, through 112,316 saved spends. All 82 doctorings that applied were caught. |

The restart's author reported more runs. `wipe_4` failed once while the check still assumed consecutive account numbers. On b05f1f4b, 4221 `wipe_4` and 4222 `restore_7` held, and 4223 `snapshots_7` was stopped after 17 s to spare the machine. Only that author ran `snapshots_7_together`, on an earlier commit, and it held.

No check here aims at the lobby's waits, tills for staff, `regain_device`, `charge_payer`, a closed account giving its grant back, or an upgrade from version 1.

## The check of de4266b4

This commit has snapshots, packed entries, the measured timeouts, the lobby's notices and the new HTTP server. A model that wrote none of the system's code read the changed tests and ran each seed once.

### The second reading

It read every change to an existing test, checker, workload, planted bug or promise from 7021b254 to 430a9a65. It also read e9e963cc, and the changes to the checks since 3583f250.

| The change | Why it showed less | Now |
|---|---|---|
| In 47ce9a03, a till at a crowded node had to hear of a bar with only one receipt waiting. | So small a till no longer puts off its read. With 200 receipts the test **failed**: a till that had just synced took a barred device's receipt. | 823ac33e mends the client, and the test has 200 receipts. |
| The same commit dropped the limit of 70 s on a wait in a crowd that never ends. | Such a wait then had no limit. | 562e71d7 brings back both the limit and its test. |
| The same commit had one node give old answers, where all had. | The workload was easier, though the old one still passed. | It is as it was. |
| In 3cfb6707, two tests of a steward's floods count the blocks and the CPU that go by during a sync, in place of five seconds. | A stall that costs neither, such as a sleep with a lock held, passes until the test's deadline of 100 to 120 s. This was found by reading. | **This remains.** A failed sync now fails those tests, which it did not before. |

These were judged no weaker:

- The third test of 3cfb6707 keeps its two seconds as CPU, and applying a block waits for nothing.
- e9e963cc lengthens a browser test's wait from 90 to 170 s. The wallet may rest for 90 s by design, so the old wait was wrong, and the outcome that it demands is the same.
- The simulation counts an emptied node as a fault until its archive is whole. Before snapshots, a node that voted had a whole archive, and the runbook still counts it so.
- The lobby's tests follow its new design. It wakes devices in order of arrival, and lets a few large reads through while refills wait.
- The disk on which a vote cannot be saved now fails the block log, where votes have moved. Only a unit test fails the old file.
- Q4 has one new exception, for checking a name. No other promise was reworded, and no existing workload file or seed was changed.

The lab's devices plan a sync with the wallet's own function. They are told their link's usual handshake, which a wallet knows only if it has stayed open since it last had signal. A wallet that is opened afresh may make more connections than the lab counts.

### The runs

The load was about 70 to 200. Seed 9100001 is `make check-outside`, with its programs side by side.

| Commit | Program and seed | Result |
|---|---|---|
| de4266b4 | protocol 9100001 900 | Held, through all 33 kinds of fault and 160,074 saved spends. All 83 doctorings were caught. No node held over 204 MiB. 141 showed, as expected. |
| de4266b4 | commands 9100001 150 | Held, with 3,179 commands, of which 835 were killed. |
| de4266b4 | losses 9100001; tills 9100001 | All nine and all eight stories held. |
| de4266b4 | protocol 9100002 `snapshots_7_together`, 9100003 `restore_7`, 9100004 `mirror_7`; each 12 | Held. Every doctoring that applied was caught. |
| 87908292 | protocol 9100005 `wipe_4`, 9100006 `lose_engine_7`, 9100007 `wipe_3`, 9100008 `snapshots_7`, 9100009 `needless`; each 12 and not doctored | Held. |

**None of those runs aims at a certified snapshot,** since a node offers one only if it saves 128 MiB. So three more used a build of 45ddc7fd with two constants replaced through `go build -overlay`: `leastSaving` was 0, and `defaultCheckpointWork` was 2,000. They were not doctored, and had no liar.

| Program and seed | Result |
|---|---|
| protocol 9100011 240, with `wiped,in_turn,back_in_the_dark,restored,rolled_back,damaged,rot,new_committee,kill_all,power_cut,long_absence` | Held, through 15 snapshots and 97,242 saved spends. Each of the 15 logged `cannot keep a snapshot for audits`, since `Store.Adopt` links the opening before the checkpoint has its name. That costs only a longer audit. |
| protocol 9100012 `wipe_4`, 9100013 `wipe_3`; each 40 | Held, through 13 snapshots each. |

The Python devices neither pack their entries nor wait in the lobby. [The list of promises](../checks/PROMISES.md) has eleven new ones, and says which no record checks.

## What version 2 added

Until 1fdccec4, a default run met no snapshot, move-in, packed sync, long note or lobby, and nothing took a real committee of 1.0.0 to this build. A model that wrote none of the system's code added those.

- **Snapshots.** A node offers one only if it saves 128 MiB, which these devices would take hours to make. A setting would have put a test's knob in the shipped node. So [a second build](../checks/builds.py) has three smaller sizes. What is checked is therefore not quite the shipped program.
- **Liars about snapshots.** Peers pin each other's keys, so a relay cannot change their bytes. A third build lies. Flipping a bit would be caught by a checksum even if no votes were counted, so its two liars also write and sign the same well-formed checkpoint, with other names in it.
- **The lobby** is met through the real `sync --wait`, and not by the Python devices. Its format was still changing, and half of its promise is the client's.
- **The main run's workload changed:** half of the syncs are packed, a third of the entries have notes, and twelve members move in. Those choices have random sources of their own, so a seed draws the same faults as before.

Two mistakes were the check's own. The first upgrade expected a till to take receipts from grants that were older than its account, and the first import read only 100 accounts.
With a checkpoint after 2,000 commands, the snapshots' faults had not ended in ten minutes, so we stopped that run and made it 500.
Since 2b299348 a log keeps its entries for a minute, so two older stories no longer made a device drop a paid request. The story `old_request` now waits that minute.

The new checks of records are doctored like the old ones. The stories of `business.py` and `upgrade.py` are not, and no bug was planted in the node to see the snapshots' faults catch it.

### The runs

| Commit | Parts and seed | Result |
|---|---|---|
| d2daf9ed | upgrade, business; 9200001 | The upgrade held, with 570 payments and 365 syncs. **Two stories failed.** A standing order that bounced counted as paid, which was known. And `bookkeeper appoint`, run again after a timeout, said that its key had never come into use, though that key then read the account. Both have been fixed. |
| d2daf9ed | protocol 9200002 45, with `kill` | Held. |
| 1fdccec4 | faults, snapshots, upgrade, business; 9200011, two at a time on three cores | **`faults` broke `comes_back`** after its third fault: see below. `business` failed on the bookkeeper again. Snapshots held, with nine nodes compared, and so did the upgrade. We stopped the run before the other four parts. |
| a96ddb8f | faults; 9200022, alone on three cores | Held, through all 33 kinds of fault and 195,899 saved spends, with 7,959 long notes and 37,329 confirmations of packed syncs. 86 doctorings were caught, and two did not apply. 141 showed, as expected. |
| 7ca3bea4 | business, orders, losses, tills, mirror; 9200022 | Held. |
| 7d5c6c41 | all eight; 9200033, two at a time on six cores | Held, with 150,000 saved spends under faults and 107,711 under snapshots. |
| f134bc94 | all eight; 9200044, likewise | **Two parts failed, by faults of the check.** The other six held. |

In the last run, `snapshots` broke `votes_once` because a node named the two liars that had spoilt its pieces. The check knew only twins as liars. With those two noted in the record by hand, it held when judged again.
`faults` broke no promise in 159,947 saved spends, but missed two doctorings of a pay-out. Outages filled the 120 s that are doctored, so the first pay-out's order was cut off, and the undoctored record had that breach already. At least 500 blocks are now doctored.

In the failed run of 1fdccec4, two committees and a Go test shared the three cores that one run needs. A status took the Python client 2.0 to 2.6 s at the median, and it gives up after 2 s, so it never saw all seven nodes well at once.
It got no answer at all from two nodes for 100 s. The log of the one that we read says that it was taking part, and blocks were certified and real devices synced throughout. So we think that the client was starved, but did not prove it. That seed was not run again.

### The second reading

It read every change to an existing test, workload, planted bug or promise from d2daf9ed on. It found no fault test with a looser limit or another seed, and the promises that d2daf9ed had narrowed are back. These ask for less, or for something else:

- A payee with no seat is now told when to come back. In its test a mock gives the right time, so the limit of 26 s no longer tests the forecast. The lobby's own test does.
- A waiting payee may read four times in a rush of ten minutes, where it read once. That buys a shorter limit on what a liar can hide.
- SECURITY.md had said 110 s for that limit, which was already untrue. It now says about three minutes.
- A shop's cursor no longer outlives a lost table. The shop gets `bad_cursor`, and then the events again under the same ids.
- The test that a replay is not archived first waits until replays are sequenced. Its limit is the same.

## The last checks of version 2

A model that wrote none of the system's code made these runs and readings. [The list of promises](../checks/PROMISES.md) gained 22, and three stories were added: a till for staff, a shop that loses its table, and a bookkeeper whose dismissal is lost.

| Commit | Parts and seed | Result |
|---|---|---|
| c289e1d7 | all eight; 9300001, two at a time on six cores | **`snapshots` failed, by a new fault of the check.** The other seven held, with 151,491 saved spends under all 33 kinds of fault. Five doctorings did not apply to those. |
| 25211250 | business, losses, upgrade, mirror; 9300002 | **The story `lost_table` failed.** After the loss, one new payment of an older bill gave two equal events under two ids. 2244060e fixed that. The rest held. |
| 7092fc64 | all eight; 9300011 and 9300022 side by side, three parts of each at a time on sixteen cores | All held on both seeds, with 172,144 and 178,142 saved spends under all 33 kinds of fault. Every doctoring that applied was caught. 141 showed, as expected. |
| 7b237847 | business; 9300033 | Held. |

One change to the product came after those builds: 7b237847, to how a vendor waits for its turn. No run of `faults` has it.

The last fix of `votes_once` had excused too much. The two liars about snapshots vote truly and are emptied, yet even a double vote of theirs would have passed. Now the logs must charge them only with false replies.
We first read those logs as JSON, which they are only under `--json`. So the check found no charge, and excused nobody. The logs had just the two right charges, and with those added by hand the record held.

### The second reading

It read every change to an existing test or promise from c305d166 on, and compared the promises with ded9d1a5's and d2daf9ed's. No test of c305d166 has a looser limit of time or another seed.

| What we found | How | Now |
|---|---|---|
| The 110 s for which a liar can hide news held for one liar. Two in a row hid a settled receipt for 170 s, and a liar and a hung node for 131 s. | A failing test | Fixed while there are seats. With every lobby full it is [about 210 s](../docs/limits.md#members). |
| A restored test of a payee with no seat no longer covered its statement's lines. | Reading | It covers them again. |
| More room for garbage could have taken a flooded node past 4 GB. | Arithmetic | Undone. |
| The shorter manual had lost some twenty small promises and limits. | Comparing sentences | They are back. |

We read the new rules of waiting and missed [bug 1821](bugs/1821-payees-of-a-silent-node-never-came-back.md). So did the story `lobby`, although a node hangs in it.

Three tests were wrong, and now ask for something else. We accepted each.

- A node that leaves a deserted round may be found one round further on, if that is its own turn. The test still fails without the rule.
- In the stories, a copied device need offer only what [its other copy has not withdrawn](bugs/1900-the-model-forgot-a-copys-withdrawal.md).
- `true_news` no longer holds a read to [a refill that the device never took](bugs/1820-a-read-held-to-a-refill-that-never-arrived.md).

The test of a payee that loses its signal has other lengths of outage and a tighter limit, and passes with the old lengths too. The README's tour lost two commands, whose messages another test has.
A new test of a vendor in a liar's line demands 6 s, where for a time it demanded 3; it followed a design that was tried and undone.
The simulation's operators take one more step, when the drafter [asks for it](bugs/1861-only-the-outgoing-nodes-had-the-handover.md). Two long tests now run by themselves, with the same limits and under the race detector.

## The first check of version 4

`make check-outside` ran on 22df4022 with seed 4100271, two parts at a time on a crowded machine. Every part held, and so did the upgrades from 1.0.0, 2.0.0 and 3.0.0. 141 showed, as expected.
Every doctoring that applied was caught. The fix of [bug 3232](bugs/3232-one-payment-counts-for-twin-orders.md) came after that build.

On c4293c5a, with seed 4100977, `business`, `orders`, `losses`, `tills` and the upgrade from 3.0.0 held. The upgrade's first try did not start, since the old release had not been built. The other parts were not run on that commit.
No outside check covers pledges yet.

## The first checks of version 5

These ran while the fixes were still landing, three parts at a time, at a load of 150 to 550.

| Seed | Parts | Result |
|---|---|---|
| 5400702 | `rebuilt` | It held. |
| 5400703 | `orders` | The checker did not know an export's new words for a refund. It was mended, and the same seed then held. |
| 5400703 | `business`, `tills`, `disputes`, `losses`, and the upgrade from 4.0.0 | They held. |
| 5400703 | `mirror` | Every promise held, but a new doctoring was missed, since its check does not apply after a loss. It is now tried only where it applies, as those beside it are. |
| 5400703 | `mirror` again, with both its disasters, and `rebuilt` | They held. |
| 5400703 | `parcels` | **It failed to finish.** Three stories held, and `crowd` gave up waiting for every node to refuse 200 replays: each had answered about 8,500, and refused 0 to 631. The load was near 400. By itself, at a load of 150, that story held with the same seed, and half of its replays were refused. So starved callers are the likely cause, but that is not proved. |

On e5629717, `mirror_and_backups_7` held with seed 41, so it does not catch [4240](bugs/4240-the-mirror-crashes-in-a-recovery.md).
The long parts `faults`, `crowds` and `snapshots`, and the upgrades from the first three releases, were not run. A run of the protocol's check for 70 s held. No part ran after the fixes of 4256 and 4257, and only `mirror`, `rebuilt` and `parcels` after those of 4254, 4400 to 4404, and 4420 to 4463.
At a load of 400, `TestLong_EachBrowsersRowsKeepTheContract` and `TestLong_TheLongestNamesAndNotesFitEveryScreenOfASale` timed out once, the second because the page could not fetch a module. At a load of 20 they passed, in a seventh of the time or less.

`TestLong_ASoakKeepsEveryPromise` failed once in CI, with `credit_kept`. An answer told a device to keep 14.56 after entry 12, and it had paid 1.80 since, so it kept 12.76. The lab's checker took off such payments when a sync ended, but not when one was cut off, since devices used to count advice from the moment that it came. It now takes them off in both cases. Nobody else has read that change.
