Status: fixed

Found by: a model that reviewed the fixes to the reading of files.

# 2265: cents were still paid as whole units

**How it showed.** `1250` paid 1,250.00 under the titles `Amounts x100` and `Amounts in ¢`, beside a `currency` of `GBp` or `ct`, and beside `cents` in a column with no heading.

**Cause.** Only headings were checked for signs and short forms, and a column of units was known only by its heading.

**Fix.** A title may not have a factor or a cent sign. A column of currencies may not name a small unit in short. A column with no heading just after an amount is checked as one of units.

**Cost.** A title with `x100` in another sense must be removed.

**Tests.** `TestAScaleIsSeenInATitleOrBesideTheAmount` in `app/table`.
