Status: fixed

Found by: a model that reviewed the change, from a note by its author.

# 1685: Damage to an older page hid rows with no warning

**How it showed.** In a `sales.db` of over 512 KB, a wrong count in the head of an older leaf hid some of its rows. Every row that was read passed its checksum, so nothing noticed.

**Cause.** To stay quick, the check of the layout read only the leaves among the last 128 pages.

**Fix.** A transaction checks each leaf that it reaches or passes over, and the neighbours of one from which it deletes. Checking another share of the leaves at each opening would have found the damage too, but only after wrong answers.

**Tests.** `TestAWrongCountInALargeFilesOldPageHidesNoRow` and `TestASoundFileIsNeverCalledDamaged` in `device/ordered/boltfile`.
