Status: fixed

Found by: the model that attacked the fix of 750, at a2a25480.

# 778: Repeating step 2 of a finished recovery stopped a working committee

**How it showed.** After a recovery from snapshots, three operators ran `tallyline-node recover --restored` again on their running nodes. All three sat out, and only an accepted loss brought the committee back.

**Cause.** Since the fix of [750](750-a-stale-draft-restarts-a-forgetful-committee.md), `--restored` counted on any disk that had voted in the order's epoch, and the command passed it on without a word.

**Fix.** A node knows which orders it has [used](777-the-same-order-again.md), and the command changes nothing for one of those. No disk is put back under a running node, so there `--restored` is a repeat too.

A stopped node is the same, byte for byte, as a snapshot of it that has been put back. To ignore `--restored` there could give a wrong answer, so the word is kept.
The command fails with `superseded`, and names the file to remove if it was only a repeat. Nothing is lost until the node starts.

**Test.** `TestLong_GivingAnOrderToRecoverAgainChangesNothingUnlessDataWasLost` in `e2e`.

**Cost.** An operator who starts a snapshot first, and then gives a used order with `--restored`, is only told to stop the node. The runbook forbids both steps.

**Tester.** On seven real nodes, three operators repeated step 2 with `--restored` after the recovery, and the committee went on; with the command's check taken out, its test fails. A repeat that lands just as the recovery ends still makes a running node sit out, which stopped a committee of five in 2 runs of 2 when the command was repeated in a tight loop (bug 784). On a stopped node, "Any step can be repeated" holds only if the operator removes the file that the command names.

**What is left.** That breaks the runbook's promise, and is open as [947](947-repeating-restored-on-a-stopped-node.md).
