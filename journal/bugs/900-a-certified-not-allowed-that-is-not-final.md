Status: fixed

Found by: a model, as second reader of the fix of 870.

# 900: A certified `not_allowed` is believed for an order that then takes effect

**How it showed.** In a test of the ledger, an order named a block that was still to come, and was signed by those who were about to become the stewards. A liar put it in a block, and so had a certified `not_allowed`, which a client took as final.
After the handover the same bytes were carried out. A recovery key that was about to come in did the same, even within the block that the order named. It takes one liar and a drafter who names such a block, which the project's own commands do not.

**Cause.** That refusal is not remembered. It stays true because whatever allows the order later supersedes it, and that holds only if the order names an earlier block. Honest nodes apply that rule when they admit an order, but a liar need not.

**Fix.** A client believes a confirmation of `not_allowed` only if it is later than the block that the order names. It is the rule that [820](820-a-recall-from-before-the-stewards-took-office.md) made for recalls. The one rule of [934](934-a-postdated-order-whose-signers-take-office.md) has since taken its place.

**Test.** `TestNobodyBelievesNotAllowedFromBeforeTheBlockThatTheOrderNames`, in `internal/ledger`. All three of its cases failed before.

**Cost.** One more rule for clients. The sender of such an order hears `unavailable` until the block has come. No format changes.

**Second reader.** A stranger's key, a wrong sheet, an order drafted at the newest block, an offline draft and a clock ten days ahead were all refused at once with two nodes down, and no node was called a liar (`TestAnHonestSenderHearsNotAllowedAtOnceAndBlamesNobody`). The client in `checks/protocol` now keeps this rule too.
