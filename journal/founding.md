# Founding with fewer steps

An operator who followed the runbook reported 75 commands and 22 files, for seven nodes and three stewards. Our own count, from
the first command to seven running nodes, was 73 and 21. It leaves out `make dist`, and what the stewards do once the ledger runs.

| | Before | Now |
|---|---|---|
| Each of seven operators | 9: four to install, `init`, `charter show`, copy the charter, start, `status` | 3: `setup init`, `setup join`, `status` |
| Each of three stewards | 3: `keygen`, `show`, `sign` | the same |
| The drafter | 1, with ten flags that name files | 1, with ten cards pasted in |
| **Commands** | **73** | **31** |
| **Files that people must keep or pass on** | **21**: ten keys, ten cards, the charter | **11**: ten keys, the charter |

Eleven files is the least there can be while ten people each make their own key. The ten cards still travel, as text in messages, and
`init` still writes `card.json`, which a later change of committee uses. Most of the commands that went were installation, which a script now does.

## What else was considered

None of these was built.

- **Pass the charter round, and let each person add their own card.** It needs no cards, but ten people must take turns.
- **Let the drafter fetch cards from the nodes.** A node would need a mode for running without a charter, open to anybody.
- **Encode a card as one word.** That is a second format, and hides the addresses. JSON survives any indenting, and a card that is cut short does not parse.
- **Fold `show` into `sign`.** It saves three commands by removing the moment at which a steward checks the keys.

## How it was checked

`TestTheRunbookFoundsACommitteeAsPrinted` types the page's commands for all ten people, and then syncs a device. It runs the real script
under other root folders, with shell functions in place of `useradd`, `chown`, `runuser`, `sysctl` and `systemctl`.

The script was also run by hand as root, with the real programs, on a machine whose init was not systemd. It enabled the unit, but could not start it.
