Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2609: One late member hid every subtotal

**How it showed.** Three groups each ended in a row like `Riverside branch,3500`. With one member typed below them, all three opened accounts.

**Cause.** The sums counted only if the list ended with one.

**Fix.** Members may follow, if each sum is over twice any member's limit. A member who is inserted into a group makes its sum wrong, which is [2269](2269-a-subtotal-that-looks-like-a-member.md).

**Cost.** None is known.

**Test.** `TestEqualSubtotalsDoNotVouchForEachOther`, in `app/steward`. With the code from before e882d029, it fails for the list in which a member follows `Quay,2000`.
