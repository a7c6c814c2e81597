Status: fixed

Found by: a model, as second reader of the fix of 672.

# 821: Anyone's orders, with a stranger's signature, take the stewards' turns

**How it showed.** In a test of one node's admission, with one place left for recalls, a steward had 20 orders of her own remembered. She sent them again with a stranger's signature in place of hers, and the stewards' lost answer got `busy`.
So the crowd that [672](672-a-crowd-in-the-line-hides-a-lost-answer.md) leaves possible did not need the stewards' orders: any member could make enough.

**Cause.** A copy that nobody may give has the zero signer, which also means the stewards together.

**Fix.** Such a copy takes the turns of whoever gave the order that is remembered.

**Test.** `TestCopiesThatNobodyMayGiveDoNotTakeTheStewardsTurns`, in `internal/node/admission`.

**Cost.** None.

**Second reader.** Its test fails without the fix, for the stated reason. Reading found no other way to the same harm.
