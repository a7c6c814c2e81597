# A review of version 4

A model that wrote none of it tried to break the changes to imports, tables, restored nodes, the ledger's new rules and the wallet's download. It did not review how devices use pledges and memos.

## What it found

Each of the six was shown before it was fixed, and has a test. All but 3205 were new since release 3.

| Bug | What happened |
|---|---|
| [3200](bugs/3200-the-total-of-limits-vouched-for-balances.md) | A balance of `1,250.00` opened as 1.00, though the stated total was right. |
| [3205](bugs/3205-a-signed-list-was-submitted-uncompared.md) | Under version 3, `order submit` with no key brought a list twice. |
| [3201](bugs/3201-a-row-was-lost-for-how-its-account-was-written.md) | A batch lost a stray row whose account was written in groups. |
| [3202](bugs/3202-a-tab-hid-a-cutting-comma.md) | A tab beside a cutting comma asked for no total. |
| [3203](bugs/3203-a-memo-spoiled-a-proof.md) | A cheat's memo made the proof against it unreadable. |
| [3204](bugs/3204-a-suspension-did-not-slow-memos.md) | A suspension did not slow an account's memos. |

## What it tried

| Subject | Trial | Result |
|---|---|---|
| Tables | 44 files, right and wrong, were given to release 3 and to this build. | They showed 3200 to 3202. Some right files now need a total, and none that release 3 read is refused outright. |
| Restored nodes | A node that release 3 had left stuck was upgraded. Two nodes were restored together, told so twice and killed three times, with and without a handover meanwhile. | Each voted again, and syncs were confirmed with two others down. |
| The new rules | Random pledges, memos, renames, replays and restarts were compared with a replay of the archive, with held snapshots and with earlier answers. | All agreed. This is kept as `internal/ledger/asides_test.go`. |
| Release 3 | Its command line read a ledger of version 4 and added a device, and its wallet synced with one. | Both worked. No memo was on those accounts. |
| The wallet | Release 3's wallet was updated over a line that dropped, opened with no signal, and then synced four times while closed. This was in Chromium alone. | No payment was lost or doubled. |
| Web addresses and certificates | The code was read, and the cases of 3008 and 3009 were run again. | Nothing was found. |

Two wrong files are read by both builds. In one, a comma in a note moves a number with decimals under `amount`, as in `rate, 12.50,400.00`. The other has a second list beside the first, under unknown headings. A stated total refuses both, and both now need one ([3206](bugs/3206-a-note-or-a-second-list-hid-an-amount.md)).

## The changed tests

- The tests of tables dropped the cases of rows that quotation marks had joined, of rows above the headings, and of a cut balance. Their replacements used only plain account numbers and cut limits, which hid 3200 and 3201. The new tests cover those. The test of files with one mistake had stopped checking that the refusal names a line, and now wants that or the number of rows.
- The tests of imports only gained their figures, and are as strict as before.
- The test of a lost offline file now deletes the file that its network withholds. It has to, since the wallet now fetches only what it lacks, and it asserts the same.
- The test of the first load keeps its limit of 2.5 MB, but measures the published site (2.22 MB) and no longer the one that `up` serves (2.49 MB). That is what members load from a host that serves `.br`. It is still a looser test, by 0.28 MB, and it is now a long one.
