Status: fixed

Found by: a model that reviewed version 4.

# 3200: The total of the limits vouched for cut balances

**How it showed.** Under `name,limit,balance,note`, the rows `Ada,2000.00,1,250.00` and `Ben,2000.00,-1,250.00` asked for a total. With the right one, 4000, they opened with balances of 1.00 and -1.00. Release 3 refused the file.

**Cause.** The total adds up only the limits, so it shows no cut that comes after them. Cut balances can still add up to zero.

**Fix.** Such a doubt needs its own figure, `--credit`, which is the total of the balances above zero. Refusing the file was no option, since spreadsheets save right lists with rows like `Ada,500,120,17`.

**Test.** `TestABalanceThatACommaMayHaveCutNeedsTheTotalOfTheBalancesAboveZero`, in `app/steward`.
