Status: fixed

Found by: a model that tested the fixes to the reading of files.

# 2608: `2019-71` moved in again beside `2019/71`

**How it showed.** With `--ref` and `--namesakes`, a list brought its balances again once its numbers had other signs.

**Cause.** [2600](2600-a-labelled-old-number-moved-in-again.md) kept the signs and zeros between digits as they were typed.

**Fix.** All signs between digits count as one, and zeros before each part are left out. So is the label in `ID71`.

**Cost.** `12.01` and `12-1` cannot be two members.

**Test.** `TestAnOldNumberIsKnownHoweverItIsSpelt`, in `app/steward`. With the code from before e882d029, it fails for `2019-71`, `2019 / 071`, `ID1300` and `ID-1300`.
