Status: fixed

Found by: a model that compared unreleased work with release 2.0.0.

# 2200: Version 2 of the rules was changed after its release

Several fixes changed version 2 in place, because the documents called it unreleased. A node of that build could not read a checkpoint or a `move_in` of release 2.0.0, and signed other answers than its peers. A device of 2.0.0 could not wait at it.

**Cause.** No test ran release 2.0.0, and the frozen data of version 2 had been made by the changed build.

**Fix.** Versions 1 and 2 are again as they were released, and the changes are version 3.

| What had changed | Now |
|---|---|
| `move_in` had a reference | It has its old fields. Further books come in a new order, `move_in_more`, so a move that began under version 2 goes on with the same orders. |
| The checkpoint had new fields | They are written only for an account that has them, or under version 3. Every checkpoint, signed snapshot and opening of 2.0.0 stays valid, and nothing is migrated. |
| Undoing a move, the keys that a loss ends, the names that small payments tell, searches and the overview | Each depends on the version in force. |
| A wait had two counts, and a notice two more flags | A bit in the wait asks for them, and a device sets it only under version 3. Nodes sign each notice in both forms. |

Raising `CheckpointVersion` was the other way. It would have voided the signed openings that audits start from, and a node with a snapshot and no whole archive could not have started by itself.

The block log's seal needs no migration. Each run writes its own files, a file with no seal is read as before, and 2.0.0 passes over the record.

**Cost.** Until the stewards order version 3, devices are not told that nodes are full or laden, and those that have waited out a rush fetch their news at once. In a rush a node signs eight notices a second, and not four.

**Test.** `TestLong_ACommitteeOfTheSecondReleaseIsUpgradedInTheMiddleOfAMove`, `TestLong_ACommitteeOfTheFirstReleaseIsUpgradedToTheNewestRules`, `TestFrozenArchiveReplaysToTheSameOutcomes` and `TestAPlainWaitAndAPlainNoticeHaveTheBytesOfVersion2`.
