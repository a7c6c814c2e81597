Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2514: `Total North` opened an account, and members were taken for totals

**How it showed.** `Total North,150` after limits of 100 and 200 opened an account, and so did `South,1200` after 500 and 700. Yet `Garage Total,900` was refused, and so was a list that began with 1,500 above three limits of 500.

**Cause.** A name with the word total was judged by whether its limit was above that of the row before. A sum counted as a sign however likely it was to be chance.

**Fix.** A name with a word for a total is refused whatever its sum, unless something shows a member: an old number, a key, a word for a trade, or a limit that several others have. Nothing excuses it if the rest only names a part of the list, as North does. Such a name alone is enough if the sum is right. A row's place at the top counts only if its limit is one that a steward would hardly choose. [2269](2269-a-subtotal-that-looks-like-a-member.md) is the case with no sign.

**Cost.** Of 3,000 random lists of five members with round limits, 27 are taken to have a total. It was 47 before this fix, and 16 in version 2. Unlike version 2, it refuses a row that has the sum of those above it and is the only one with an empty cell. A business such as `Total Harvest`, with no old number and an unusual limit, must be imported under another name and then renamed.

**Tests.** `TestARowThatIsWordedAsASubtotalOpensNoAccountWhateverItsSum` and `TestLimitsThatAddUpByChanceAreNotTakenForATotal` in `app/steward`.
