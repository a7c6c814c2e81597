Status: fixed

Found by: a model, as second reader of the fix of 343.

# 810: A signer was not shown that an order is exempt from the roll

**How it showed.** In tests of the commands' text and of the console. The fix of [343](343-the-same-recovery-made-twice.md) added two signed fields to an order. With `offline` set, or a roll of zeros, a file or a proposal read exactly as one that is bound to its block.
So one steward could have the others sign an order that is good for a number which is given out weeks later, or given again after a loss. The protocol's page said not to sign one with no roll, but nothing in the text that a signer reads told it apart.

**Cause.** The test that every signed field is shown covers only the action.

**Fix.** `order show`, `order sign`, `order list` and the console give the time until which a number that is given out counts as meant: the date of a draft with no network, or the expiry of one with no roll. Of a list in parts they give the latest.
An order that has no number says nothing. The roll's own value is not in the text, since a wrong one can only void the order.

**Tests.** `TestASignerIsShownThatAnOrderCanFallOnALaterNumber` and `TestAnApproverIsShownUntilWhenANumberThatIsGivenOutCanBeMeant`. Both failed without the fix. No browser test shows the notice.

**Cost.** None. The ledger still takes an order with no roll, if enough stewards sign it.

**Second reader.** The commands' test failed without the fix. One kind of draft still showed too early a date: [863](863-an-offline-draft-shows-too-early-a-date.md).
