Status: fixed

Found by: the model that attacked the fix of 281, at 10c839dc.

# 914: An old key that was copied into a new folder counted as a new node

**How it showed.** An operator who had kept only the key ran `init`, and copied the key over the one that it had made. The node called its empty archive intact, and voted at once. With three such nodes, `balance` said 0.00 of an account that had 40.00 confirmed.

**Cause.** The mark that `init` leaves did not say which key had never voted. The fix of [281](281-a-restored-node-counts-as-new.md) removed it only in `restore`.

**Fix.** The mark names the key, and counts for no other.

**Tests.** `TestAnOldKeyThatIsCopiedIntoANewFolderIsNoNewNode`.

**Cost.** A folder that an earlier build made, and that has never run, counts as emptied.

**Tester.** With the fix, the finder's script gave no wrong balance in two runs of two on real nodes, nor did 281's, and new committees of seven and ten were founded as before. The test fails without the fix, and no existing test was changed. By reading, a folder that an older build's `init` made, and that has never run, now counts as emptied and not as new.

**Tester.** 
A second tester ran the finder's script once more on later code: the three rebuilt nodes did not call themselves intact, and `balance` was unavailable and not wrong. The test again failed without the fix.
