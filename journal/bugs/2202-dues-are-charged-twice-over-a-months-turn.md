Status: fixed

Found by: a model that tested the operator's tools.

# 2202: Dues are charged twice over a month's turn

`levy charge` got no answer on 31 January, and was run again on 1 February, as its error advised. That try was carried out under February's name. Nodes that had held January's then came back, and it was carried out too.

**Cause.** A charge was refused if the month before had just been charged, but nothing covered the other order of arrival.

**Fix.** From version 3, a charge that is named for a month supersedes every earlier draft under the name of the month before. A new order under that name still works.

**Cost.** Stewards who draft two months' charges together, and submit the later one first, must draft the other again.

**Test.** `TestFromVersion3ASecondTryAtAChargeVoidsLastMonthsFirst`.
