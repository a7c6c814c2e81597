# The review of the restart

A model that had written none of [the restart](restart.md) reviewed it at d2daf9ed. It wrote its first trial from the runbook alone, before reading the restart's code, and ran it on seven real nodes.

## What it found

| Finding | Now |
|---|---|
| A sync of more than 100 spends in the mirror's last second was never confirmed again. | Fixed: [1621](bugs/1621-a-long-log-in-the-mirrors-last-second.md). |
| One liar could have a draft give up all that the mirror held. | Fixed: [1620](bugs/1620-a-liar-speaks-for-the-mirror.md). |
| The simulation could not find a fork of a recovery. | It has [a plot](simulation.md#the-planted-bugs-after-the-restart) for that. |
| Seed 77 halted. Below an accepted loss, a new node asked every peer in turn for a span that it had to throw away. | Fixed in 3a000054. The reviewer's own fix, which asked no peer for such a span, came second and was dropped. It took a newcomer's fetch from 72 s to 48 s. |
| `status` showed 0 peers and 0 certified blocks for every frozen node, which reads as a broken network. | It shows a dash. |
| The section on recovery did not lead to the mirror, and said nothing of a lost import or of having only the keys. | It does. |

## What held

These were run with the real programs. The tests named are new.

- Three nodes were emptied and recovered. All seven were then restored from backups older than that recovery, and came back from the mirror. Steps were repeated, and the used order was submitted again.
- Release 1.0.0 made two recoveries, one with a loss, and was upgraded while four nodes had its third order and another was emptied. The rules were changed, and all seven nodes were then rebuilt from only their keys and a mirror.
  The old device, `audit` and `verify` all followed. `TestLong_RecoveriesOfTheFirstReleaseAreReplayedAndFinished` keeps the part up to the upgrade.
- A loss took a move-in of 24,000 members back to its first 1,200, and only five nodes were left. Running the import again finished it, with no member twice and the cooperative's account at zero.
- Three nodes came from backups with checkpoints, two from snapshots of those, and two lied about history: `TestLong_OldBackupsSnapshotsAndAMirrorTogetherKeepEveryConfirmation`.
- `workloads/recovery.json` worked unchanged, and confirmed all 3,012,948 spends through two recoveries. `TestLong_TheStewardsRecoverWithALossAndThenWithoutOne` runs it small.

## What stays open

- An account or a device that was added in the mirror's last second is lost, and takes the stewards or the recovery key to bring back. The first trial met that by chance.
- Only read: if the only surviving archives have gaps, and no backup or mirror fills them, empty nodes cannot reach their state. The stewards must leave those nodes out, and so lose all since the last backup.
- Only read: `--without-mirrors` covers every mirror, so with one dead and one alive the draft waits for neither.
- The runbook's main section has 37 lines, and its three further cases have 55 more.
