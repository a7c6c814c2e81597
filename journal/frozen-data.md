# Frozen data, and a second binary

**The problem.** Changing one constant of the grant policy from 8 to 9 made every existing archive unreadable, and the tests passed:
each made its data with the build that then read it. The test of upgrades restarted the same binary.

## The data

A real committee cannot make it: holds, advances and caps need weeks, and the ledger's clock is the nodes' own. So
[a story](../e2e/frozen_story_test.go) writes some 1,100 blocks, dated from 2020, straight into a store, and ends with a handover to one node.
That node then really runs, with a real device, so the folders also have the files of consensus and of the command line. It is 0.4 MB.

Our first try went on past the handover. The node then never made a block: it needs the previous block's commit, which only peers have.

## What an archive cannot show

We moved each constant of `internal/ledger` and `protocol`, and each literal above 1, up by one and down by one, and replayed: 173 numbers, 56 of them the ledger's.

| The ledger's numbers that could move unnoticed | First story | Now |
|---|---|---|
| in the policy's arithmetic, and a waiting spend's renewal | 7 | 0 |
| bounds and periods | 12 | 12, and `constants.txt` has them |
| on which no outcome depends: caches, pages, names of states | 16 | 16 |

Random trade found most of the policy, and eight chosen cases the rest. The first story also had one command in each block, so the Merkle tree could be changed freely.

More data cannot close the second row. Nobody reaches two billion rows. And the archive drops refusals that change nothing, so a bound that is
*raised* replays perfectly, though a committee of mixed builds would split on it. So the test also lists the value of every named constant, found by type-checking
the source: a new one is frozen unless somebody says that it is no rule. Three literals got names for this. One bound is still only a literal, the 100 that
a percentage may not exceed. The *logic* of such refusals is held by [the transcripts](../internal/ledger/testdata/README.md), which `-update` can rewrite.

Before the release we looked again. The test of kinds had its own list, which lacked six kinds of posting and every kind of entry. It now takes the kinds, and each field
of an order, a request and an entry, from the code, and at once found two fields of orders that the story never set. The list of constants gained what else could change
unseen: codes and other names, the verdicts' numbers, and who may give each order.

## The restructuring changed no behaviour

The story was also played on 84f9cbe, before the packages were split. The build at the end of that work, aea9c93, replayed it to the same outcomes from block 1 and from the checkpoint,
ran on it, and paid and synced with the old device. Two runs of the lab on 84f9cbe, under faults and with 104,794 spends, gave the same audit in both builds on each of the six folders
that we tried. The new nodes carried on from one of them, and the old build could audit what they added.

The frozen tests also pass with every program's clock two years earlier, 40 days later and twenty years later (by an overlay of Go's `time` package).

## The second binary

Version 2 is [a patch](../e2e/testdata/version6.patch), which the test builds with `go build -overlay`. A build tag would have put made-up rules in the shipped
packages, and hooks would have tested the hooks. The patch is what a real change would be, and a quick test says when it no longer applies.

Seven nodes are upgraded one at a time while twelve devices of the old build pay each other and sync without a pause. In three runs on a busy machine, of some
1,800 syncs each, none failed, and the longest took 1.1, 1.7 and 2.0 s. This load is light: it shows that nothing breaks, and says nothing of speed.

The test fails if the patch leaves the rule, the order or the entry ungated, if nodes claim rules that they lack, if an old node runs on, or if an old till takes the new entry for good.

## Version 2

`version2/` was made by 7ca3bea4 with the same story, which by then had moving in and its undoing, packed syncs and the other new orders. The same three tests run on each version.
A later change of a checkpoint's or an index's format fails them until the version's line in the test says that the format is old. That is meant, since such a change costs every operator a replay.
No till or browser's wallet of version 2 is frozen yet. Its `device/` has a `sales.db`, with only two receipts.
