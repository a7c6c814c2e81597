# Where the documents of d2daf9ed weakened a promise

A model that wrote none of the code made this list. The identifiers are those of [the promises](../checks/PROMISES.md).

These come from reading the documents, their history and the journal. None was run again for this list.

## A caveat was added in place of a fix

journal/review-of-business.md says of its eight open findings: "The user's documents now say each of these. That fixes none of them." README.md's "Known issues" lists none of items 1 to 9.

1. **M40.** docs/cli.md said "The same balances never come twice." Since 1c8026af it says "An old number comes only once", and that a list without old numbers "that is sorted otherwise, or changed in any row, brings its balances a second time". `account import --help` still calls `member_no` optional, with no warning.
2. **R58, R8.** docs/shop.md said that a bill can be paid twice "by two devices with no signal"; since d2daf9ed, "even with signal". docs/business.md promised a prompt "if the account has other devices"; now only if it "had other devices at this one's last sync", and "otherwise it gives no warning ..., even with `--fetch`". README.md (bug 419) still says "with no signal", and docs/money.md that the amount must be typed "once an invoice is ten minutes old".
3. **R46, R47.** docs/shop.md said that after a lost `sales.db` "payments still arrive, as `incoming` events". Since d2daf9ed "a payment may have no `incoming` event, and an earlier one may come again under a new `id`". docs/cli.md still promises `bad_cursor` if "events after it are gone"; the review found the old cursor taken.
4. **D50, D48.** docs/business.md, d2daf9ed: "If that file is lost, the orders go with it and no notice names them". docs/device.md keeps an order "until it is cancelled", and one that is not paid was always to be told of.
5. **O44, D43.** docs/business.md, d2daf9ed: "`1,250.00` may otherwise be read as 1.00 and another cell". docs/cli.md: "A file that cannot be read with certainty fails with `bad_csv` ... and nothing is changed."
6. **D47, D48.** docs/business.md, d2daf9ed: "A payment that comes back is listed there too, and its day counts as paid". Before, `standing_paid` listed "what it paid".
7. **Q4, Q44.** SECURITY.md, d2daf9ed: "one batch of the smallest payments can buy up to 20,000 names". docs/promises.md calls four checks a day at each node "the one exception" to `keys_limited`, which at ded9d1a5 had none. docs/protocol.md adds that "a node forgets its count when it restarts".
8. **D44.** docs/business.md, d2daf9ed: `--preview` "does not check that each `ref` is short enough".
9. **R45, R43.** docs/shop.md, d2daf9ed: "A bill that gets another payment while it is being refunded may stay `confirmed`, however small that payment is." Its table says that `confirmed` means "hand over the goods".
10. **D51, R60, R2, U4.** README.md, 428ad6bc: a till whose `sales.db` is damaged "can lose a receipt, which is then paid only when its payer syncs". In journal/review-of-the-table-of-sales.md one flipped bit cost 9 of 200 tills all twelve of their receipts. docs/device.md keeps such receipts "for good", and docs/for-the-board.md says that "either the payer's or the payee's signal is enough". It has no test.
11. **D24.** docs/device.md, 05095055, after the same review: after damage a name "may fail with `name_used` in place of giving its answer again". docs/cli.md and docs/shop.md promise "the same answer, with `repeated`", and docs/cli.md's advice for `name_used` is "check the payment, or choose a new name", the second of which would pay twice.
12. **R3.** docs/device.md, 7ae9d123: after damage a till also doubts the receipts "that it has as unsettled", which it had called good. 6a33e652 gave back only the demand on new sales.
13. **W41, D1, D3, B2.** README.md: a loss of power "can make Safari forget the newest payment, and the device could then be barred" (bug 1300). docs/wallet.md had this as a limit until b329ec80, and again promises that a payment "survives ... a power cut". The breach is open, with no test.
14. **N41, N6.** README.md, 629c8ad9: "One simulated change of committee, with over a second between nodes, runs out of time" (seed 4430263). docs/promises.md: "A handover finishes despite two liars and a crash".
15. **D58.** SECURITY.md's bound on delayed news went from 100 s to 110 s in a756dcc7, after the whole burst had failed. docs/architecture.md says "one liar cannot hold anybody", while SECURITY.md lets "a node that lies" delay news by those 110 s.

## Narrower than at ded9d1a5, or one document against another

16. **N8, U4.** CHANGELOG.md: "an accepted loss may now give up blocks that nothing proves". docs/operations.md said "every block that is in *any* node's archive", and still promises every block of a node that is not left out. Its remedy for fast clocks is now "leave that node out, or wait", where `--clocks-were-fast-by` kept those blocks. checks/PROMISES.md narrowed N8 to match.
17. **N49.** CHANGELOG.md: "one remedy for whatever goes wrong". docs/operations.md goes on "These cases need more", with seven. Its "any node may crash" stands beside "restarting a node voids the draft for it"; at ded9d1a5 "nodes may crash throughout" took no new signatures. journal/restart.md has a limit that the runbook lacks: if the nodes that carried an order all lose their disks, those that signed it must be left out or emptied.
18. **M45.** CHANGELOG.md: "After an accepted loss, no newcomer gets a lost member's number." docs/operations.md: "A lost number can still go to another member" in three cases, and a wallet then "pays the newcomer". That was bug 903, which has left README.md's list. docs/protocol.md still says that lost numbers "are given again".
19. **V1.** CHANGELOG.md: "Everything that 1.0.0 stored still opens." But at ded9d1a5 a device kept "the whole statement"; the upgrade copies only "the window" (docs/device.md), and older payments "have lost their requests' notes, and can be paid back only as plain payments" (docs/wallet.md). The wallet's export no longer has the whole history. Without room to upgrade, a till "takes no receipt". An order to recover "that 1.0.0 drafted does nothing", and an import must be finished first.
20. **V2, U5.** At ded9d1a5 the folder `history` "can be deleted"; now the same file, `sales.db`, holds that cache with receipts, bills, events and standing orders. The doubt `not_added_up` has left docs/money.md with no word in CHANGELOG.md. `balance` being refused on a till for staff, and a proxy having to allow a reply a minute, are in the changelog but not among its steps for upgrading.
21. **R3, R9, R63.** docs/money.md: for 14 days after a till is reported lost, and on one that has not synced for 14 days, honest typed payments "are doubted as `wrong_till`", and may be nobody's to refund. 91dfc39d then exempted "a successor that took over under release 1.0.0", for which bug 435 (two tills call one receipt good) therefore seems to remain, though it has left README.md and SECURITY.md.
22. **R62.** CHANGELOG.md: "A till is as quick after a year as on its first day." docs/cli.md still says that paying a request "searches the whole history", 3 to 4 s at 100,000 lines, and docs/performance.md that the year-old shop "has not been shown to meet its target".
23. **N61.** CHANGELOG.md: "broken links no longer leave a sync waiting". docs/operations.md: "Only five that all reach each other are sure to confirm promptly".
24. **N40, S7.** Building the index took "about half an hour" for each year; since 093aab78, "up to some hours" (docs/storage.md). An emptied node counts as faulty until then, about 9.5 h for each year on the runbook's line. The plan for the disk went from 50 to 70 GB a year (docs/operations.md).
25. **N59.** CHANGELOG.md lets a node go back to 1.0.0 only if it stopped in good order: "after a power cut, only this release can find its last votes". The section "Upgrade" of docs/operations.md does not say so.
26. **R44, R41.** app/shop/openapi.json says that `confirmed` "is paid for good" and that "every call can be repeated safely". In docs/shop.md a bill leaves `confirmed` after an accepted loss, and a receipt that is sent again fails with `already_received`, without its verdict.
27. **B7.** README.md's figure at ded9d1a5 was for separate machines and payments with no notes; with real payments that burst failed (c73bc55b, 28c72309). Its "No promise was broken" now rests on one run on one machine at 7021b254, "from before devices waited by notices, and before syncs were packed", and nothing has been run "at full size under faults" (docs/performance.md). README.md does not give that age.
28. **Q41, N19.** docs/cli.md's "the statement of a period that has ended never changes" has no exception for an accepted loss. An audit of a period takes its opening "on those three nodes' word" and checks no index or checkpoint (docs/operations.md), where a confirmation takes five.

## Narrower than the brief, since before ded9d1a5

29. **B1.** README.md: "A tampered or copied device, such as a restored backup, is outside these promises"; the brief has no exception. An advance "counts as balance", so a member can owe "that much on top of their limit". After an accepted loss "an account may have paid out more than its limit" (docs/operations.md).
30. **B2.** A spend within its grant can wait without end if a copy gave that grant back (docs/money.md). Of a `stranded` device, "neither they nor its later payments can ever be confirmed" (docs/operations.md). Part of a long receipt "may never settle" (SECURITY.md, risk 2).
31. **B3, U4.** `--accept-loss` reverses confirmations, and if a handover is lost "the ledger cannot go on" (docs/operations.md). Both take more than f bad disks.
32. **B4, U1.** With 2f+1 nodes in reach, confirmation can still stop: by one slow clock among five (bug 141), a slow network (972), a flood (251) or a liar that halts CometBFT (SECURITY.md, risk 6). A clock that jumps ahead stops an offline device from paying (412).
33. **B5.** "Devices refuse expired grants", but "a clock that is set back may let the device pay past expiry", and an expired grant is held for ever, never reclaimed (docs/money.md).
34. **U2, U3.** `tallyline-node run --help` says that "whatever state its data is in (current, old, torn or gone), the node first catches up". docs/operations.md says that it "cannot tell a snapshot or a copy of its disk from the real one, and could vote twice" unless its operator runs `restored` (bug 140).
35. **D11.** `device cap --help` caps "what one device may pay in any 24 hours", but a cap does not hold the grant in hand (bug 355).
36. **S3.** SECURITY.md's table stops an outsider from keeping a sync out "from any number of addresses"; its risk 7 says that some 200 addresses can (bug 251).
37. **B40.** README.md: "Tallyline has never been run with its devices on 1,000 machines".
