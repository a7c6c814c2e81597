Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2263: a person beside or above the table was not paid

**How it showed.** A batch with two lists side by side, under `account,amount,,` or `account,amount,account 2,amount 2`, paid only the left one. A row above the headings was passed over as a title if its amount was `€12` or `"1,250"`.

**Cause.** Nothing looked for rows in the columns that are left out. A line counted as a row only if its amount could be paid as it stood.

**Fix.** A row is refused if the needed columns repeat beside it, under their own headings or none. Whatever is meant as a sum of money now makes a line a row, even if it is too doubtful to pay.

**Cost.** A list of members is refused if it has two columns with no heading that look like a name and a limit. Giving them headings mends it.

**Tests.** `TestNoRowBesideOrAboveTheTableIsLeftOut` in `app/table`.
