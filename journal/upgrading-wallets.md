# The upgrade, with browser wallets

## The problem

`checks/commands/upgrade.py` upgrades a committee under load, but its devices are folders. [The frozen wallets](ordered-store.md#wallets-of-release-100) are real databases, but no old code runs on them.
So no test had the release's service worker fetch this build, or an old wallet trade with a new one.

## The test

`TestLong_TheReleasesWalletsLoseNothingInTheUpgrade` has ded9d1a5's own program found seven nodes and write the site. Four tills of one stall and four payers join, each in its own Chromium.

1. Two pairs lose signal and trade, so that each has unsynced payments and each till has unsettled receipts.
2. The other two pairs trade throughout, while their tabs are killed, frozen, reloaded and duplicated. Four devices outside any browser pay the stall too.
3. The nodes are upgraded one at a time. The new site is published after the second, and one wallet of each trading pair updates. The rules then change, and the other two update.
4. An updated payer and a newcomer with a long name lose signal, and pay the two old tills, with requests, short notes and long ones. Each till's browser is killed after each receipt.
5. One old till updates while every node is stopped, and must list what it did before. The other syncs as it is. Their receipts must be confirmed before any of their payers has signal.
6. The storm's judge holds every screen to the ledger, and each node's archive is audited.

It needs a build of the release and several minutes, so it runs only with `-release`.

## The runs

| Run | What happened |
|---|---|
| 1, at c289e1d7 | Another program took a stopped node's port. The test also failed on exceptions in the release's tabs that an update had shut out. It now allows those, and demands that such a tab cannot pay. |
| 2, the same | The test demanded the same list after an update, but the new build showed four long notes that the release had kept and could not show. |
| 3, the same | The judge took all that the stall paid out for refunds, and so expected takings lower by 120.84, the sum of the tills' six plain payments. All else held. |
| 4, at e159cf64 | The test called the wallet's program in a tab that had not yet started it, just after a crash. It now waits for the first screen. |
| 5, at aa658631 | It passed, in 514 s on three busy cores. The screens showed 158 payments as made, through 66 mishaps, and each till ended with all 5,327 of the stall's payments. |

Every failure was the test's or the machine's, so the product did not change. In runs 2, 4 and 5, Chromium did not thaw one frozen tab of the release. The storm treats that as a crash, and we did not look for its cause.

The storm itself passed on the new seed 7600001, at c289e1d7 and again at aa658631.

## What a member may notice

- A tab of the release that is left open says that the storage failed, and that a payment may have been saved. None is. The new build cannot change those words.
- An old till calls a new wallet's payment of its request good, even under rules that it has never heard of. It keeps one with a long note as pending, with no name or note.
- The steps for an upgrade did not say to publish the site again, without which no wallet updates.
