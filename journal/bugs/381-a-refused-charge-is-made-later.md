Status: fixed

Found by: a model, as second reader of the fix of 304.

# 381: A month's charge that was refused is made by an earlier try

**How it showed.** `levy set --now` got no answer, and run again it got `name_used`, since the last month had been charged 13 days before. Two days later a node delivered the first try, and every member was charged.

**Cause.** That refusal ends after 14 days, and it did not void earlier tries as the others do.

**Fix.** It decides the name.

**Test.** `TestAChargeThatWasRefusedAsLastMonthsIsNotMadeByAnEarlierTry`, seen to fail first.

**Cost.** None that we know of.

**Second reader.** The test failed with the fix taken out. By reading, a liar can use the new mark only to void a draft made while the name was still refused.
