Status: fixed

Found by: a model that reviewed version 4.

# 3201: A row was lost for how its account was written

**How it showed.** `pay --batch` passed over a row above the headings, or one that two quotation marks had joined to another, if its account was written `1000 0313` or `10.000.313`, or was mistyped. One such file paid the second row's 400.00 to the first row's account. Release 3 refused these files.

**Cause.** The search for a stray account knew only unbroken numbers with right check digits, though the account's own column takes groups too.

**Fix.** It finds an account in groups, and any number of eight digits or more. Such a file needs its total. So does a row that is marked as a total and has such a number for its account, or has the mark for its reference.

**Test.** `TestNoRowIsLeftOutForHowItsAccountIsWritten`, in `cmd/tallyline`.
