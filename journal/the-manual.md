# Following the manual as a newcomer

**The problem.** At c4293c5a, `docs/` had 50,844 words. Earlier cuts had shortened it by compressing its sentences, so many had lost their subject, or used a word before saying what it means.
The specification said that it described version 3, and mixed in remarks on all four versions.

**The method.** A model that had not written the pages read them, and typed their commands against seven nodes on one machine. It founded a ledger, backed up and audited a node, exported the books, changed the periods and the stewards, and recovered the committee.
It also wrote the wallet's site, paid a batch and a bill, replaced a lost device and ran the shop's first sale. In Chromium it joined a demo wallet, and compared four of its screens with the page. It checked the other buttons' names against the wallet's text.

It did not run `deploy/setup`, systemd, Let's Encrypt, the containers, the alerts, an upgrade, a change of nodes or an accepted loss. It only started a mirror. The README's tour was left to its test. No person has tried the pages.

## What could not be followed

| Page | What went wrong | Now |
|---|---|---|
| Operations | Adding a steward never finished. The new key must sign too, `order approve` refuses that key, and the page said nothing of it. | The page has the three commands that pass the proposal round as a file. |
| Operations | The commands for the bylaws, and `freeze --undo`, lacked required flags. The archive had the name of 3.0.0. | They are whole. |
| Operations | *Charter*, *threshold*, *reserve* and *accepted loss* were used and not explained. Nothing said where `ID` and `PROPOSAL` come from. | Each is explained where it first matters. |
| README | The first screen had no figure. *Steward*, *charter* and *recovery key* came unexplained. | It has the main figure, and explains them. |
| Wallet | It began with a table of fifteen tasks, and never said how a sale goes, or what a till is. Rows said "a button". | It begins with a sale, and names the buttons. |
| Command line | The steps for a lost device gave `device add --replace` with none of its other flags. | They give whole commands. |
| The rules of money | The first table used *escrow*, *held*, *abandoned* and *request*, none of which the page had explained. | They come before the table. |
| Changelog | The three steps for everyone were among the cases of a few. | They come first, and the cases have headings. |

## Where the earlier versions go

| Option | For | Against |
|---|---|---|
| Keep the remarks in place | One page has everything. | Every writer of a client reads rules that no longer apply. |
| A page that follows the specification's sections | It is easy to compare with the specification. | Somebody who replays one version must read all of it. |
| **A page that goes back one version at a time** | A reader stops at the version that they need, and version 5 adds one section at the top. | One subject can be in several sections. |

We chose the last, [Earlier versions](../docs/earlier-versions.md). A few old rules still apply under version 4, such as how to undo books that began under version 2, so they have a section of their own.

## What it cost

The manual grew, to 53,395 words. Plain sentences are longer than riddles, and little could be left out without dropping a rule or a limit. To shorten it, the product needs fewer cases. (That was a wrong guess: see [the second reading](#the-second-reading).)

## What the programs did wrong

None of these affected money. All have since been mended, each with a test.

- `tallyline-node site` writes a site with no warning when no node in the charter has a web address, although no wallet could then sync.
- After a new steward runs `order sign`, its "Signed by" line names only the present stewards, so the new one cannot see that it worked.
- `order approve` with the key of a steward who is being added says to fetch the handovers, which does not help.
- `sync` on a device that was reported lost prints the same reason three times.
- `audit` says "1 spends" and "1 certificates".

## The second reading

At d6857fc6, another model that had not written them followed the pages for members, stewards and operators again, and then cut them.

It typed the README's tour and the commands for parcels, a bill, a standing order and the shop. In Chromium it made a sale with and without the committee, carried a parcel between two wallets, and opened each screen of the console. Codes were pasted, so no camera was used.
It founded a ledger of seven processes with `init` and `join`, imported members, replaced a node and a steward, and kept a mirror. It then deleted every node, restored older backups, and recovered from the mirror with an accepted loss. Both payments were in the statement afterwards.
It did not run systemd, Let's Encrypt, the containers, the proxies, the alerts or an upgrade between releases. `deploy/setup` was left to its test.

| Page | What went wrong | Now |
|---|---|---|
| Wallet | Every step said "scan", and the README sends people here from one computer. The button *Pay anyway* does not have that name. | It names *Copy as text* and *Paste or type*. |
| Parcels | The carrier "needs the charter", and nothing said where to get it. The wallet's steps were on another page. | It says that every device's folder has one, and begins with the wallet. |
| Shop | After the tour, `phone` has 5.00 left, so the bill of 9.00 failed with `over_grant`. | `tablet` pays it. |
| Operations | Run as the node's user, `vouch` and `backup` fail in a folder that root owns. | The first screen says what that user must be able to write. |
| Operations | `charter.json.handovers` has the mode 0600, so the mirror's user cannot read a plain copy. The mirror says nothing of that. | The step gives the mode. |
| Operations | `status` fails for the first four operators, and restored nodes say `catching_up` where the page led one to expect `no_quorum`. The order warns of a loss although the mirror has every block. | The page says all three. |
| Changelog | Steps that break Go programs or need the new alerts were among the features. One change stood twice. | Every step is under *Upgrading*, by who must take it. |

### What was cut

The first reading concluded that nothing could be left out. But much of it stood twice. We put every command's `--help` beside the pages, and cut what it, an error's own message, the rules of money, the limits or SECURITY.md already said. The changelog lost its lists of fixed bugs, which are in [the list of bugs](bugs.md), and kept its upgrade steps.

| Page | Words before | After |
|---|---|---|
| `CHANGELOG.md` | 7599 | 4026 |
| `wallet.md` | 2494 | 1736 |
| `operations.md` | 6632 | 5184 |
| `cli.md` | 4734 | 3630 |
| `business.md` | 1904 | 1318 |
| `shop.md` | 1672 | 1289 |
| `console.md` | 768 | 541 |
| `parcels.md` | 768 | 615 |
| `storage.md` | 1533 | 1079 |
| `glossary.md` | 1285 | 1027 |
| `for-the-board.md` | 1270 | 933 |
| All | 30659 | 21378 |

The first draft cut too much. Read against checks/PROMISES.md, it had lost about fifteen clauses that are promises, such as that a node with a full disk comes back once there is room. We put those back. Compare any later cut with that list too.
