Status: fixed

Found by: the review of 13a9591.

# 415: A stranger could make a paid bill owed

**How it showed.** A member who had seen a request for 40.00 paid 0.01 with its reference and "900.00" as due. Once the customer had paid, the till said that 859.99 was owed.

**Cause.** The till took a bill to be for the most that any part's reference said.

**Fix.** A payee believes the amount that it knows it asked for, what the account that has paid the most says, and a higher figure only if the parts paid since make up the difference. Only that account's parts start a new round in what it lists as owed.
So to change what a bill is for, a stranger must pay more than the customer did. Having the reference's tag cover the amount was not chosen: only the till that made it could check it, and the account's other devices list bills too.

**Tests.** `TestAStrangerCannotMakeAPaidBillOwed`, `TestABillThatFriendsShareIsAddedUpAtEveryTill`.

**Cost.** A till writes one more record for a receipt that pays only a part. Until the customer has paid anything, the stranger's figure is all that the history has, and is listed.

**Second reader.** With every reference believed, the stranger's test fails as stated, and it is stricter than the review's. By reading, neither a low figure nor a false refund from a stranger takes an unpaid bill off the till's list.
