# Where an archive ends

Bugs 1720, 2300, 2301, 2302 and 2304 had one cause. Every reader took the first bad record of the newest volume for a torn write, and `restore` and the two kinds of audit each had a second look with rules of its own.
Now `internal/store/archive/end.go` decides once, whenever an archive is opened.

## The rule

- A block is known to have been saved if the flag `INTACT`, a certificate or the new file `END` reaches it. `END` has the height at which the archive was last opened or closed. A bad record up to there is damage.
- Above that, a bad record is a torn write if the archive has a flag, which follows every sync.
- With no flag, it is torn if it has a sector of zeros, or if it ends the file and is not a whole record. Otherwise it is damage.
- With neither a flag nor `END`, even a torn write counts as damage, since the folder may be a finished backup. That concerns mirrors and backups of releases 1 and 2, until a newer build has written to them.

The sound blocks after damage count, and the damage is mended as in an older volume. Damage with no sound block after it is a lost end. The tools report that, and a node or a mirror sets it aside and fetches those blocks again.

## What was not chosen

- **Any sound record after a bad one shows damage.** A power cut can keep a later sector of a write and lose an earlier one. If that hit every node, each would wait for a block that none had saved. A member's bytes can also imitate a record.
- **A flag for every archive.** It would cost a mirror another fsync for each fetch, and its certificates already follow its blocks closely.
- **A backup never ends in a torn write.** We wrote this first. Bug 2304 showed that a full disk leaves one, so `END` replaced it.
- **Keep the height of a lost end.** A node would then wait for blocks that a recovery may have given up.

## Cost

- Opening and closing an archive each write one small file. Older releases ignore it.
- A node that must replay a damaged block of its newest volume now waits for f+1 peers that have the block, as it always did for older volumes. It used to drop the later blocks and go on. If a recovery has given that block up, the node must be emptied.
- Three fixtures used a flipped bit to make an archive lose its end. They now cut the file at the same byte, and assert what they did before.

## Limits

- If a mirror's very last block is damaged and no node has it, the mirror cannot prove the other blocks of that one fetch. If the damage reaches back into the fetch before, it falls back on a certificate that may be a minute older ([bug 2480](bugs/2480-a-mirrors-damaged-end-cost-a-minute.md)).
- Mending notices a block of another history only by its length, and only if one block is damaged. It never replaces a sound block, and an audit fails a mixture.
