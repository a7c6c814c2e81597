Status: fixed

Found by: the model that wrote the fixes of 930 to 933.

# 934: A postdated order is refused to a single key, and takes effect once its signers are the stewards

**How it showed.** In a test of the ledger, an opening named a handover that was still to come. The clerk and one steward signed it, and got `superseded`. The handover made the clerk a steward, and the same bytes then opened the account.
It takes a drafter who names a block that there has not been, which the project's commands do not, and a signer with a right of its own who signs that.

**Cause.** The stewards' copy is judged afresh after a single key's refusal, and their coming supersedes only orders that name an earlier block.
[820](820-a-recall-from-before-the-stewards-took-office.md), [900](900-a-certified-not-allowed-that-is-not-final.md) and [932](932-an-old-confirmation-of-the-stewards-own-copy.md) had that cause too, and each had a rule of its own.

**Fix.** One rule in `Roster.Answers` takes the place of those three: a result that is not the stewards', or is `not_allowed`, is believed only from a block later than the one that the order names. Whatever could change it then supersedes the order.
The ledger still refuses a postdated order for good. We weighed having it pass such an order over, and did not build that: the order would stay alive, and would hold a place at its node until that gave it up.

**Tests.** `TestTheRefusalOfAPostdatedOrderHoldsThoughItsSignerBecomesASteward`, in `internal/ledger`. It fails without the rule, as do the tests of the other three, which are unchanged.
`TestNoRecallThatALiarHasKeptMisleadsASender` now has the clerk sign too, and keeps each copy's own confirmation. Under the three old rules its seed 74 finds this bug, for a member. Under the new one, 1,500 histories passed.
Its seed 243 showed one steward being told `not_allowed`, and later `repeated` once another order had charged the dues. That copy does nothing, so the test allows just that.
In `checks/selftest.py`, `recalls` now demands the new rule: a recall from the very block that the order names is no longer believed, and one from a later time is, whatever the height.

**Cost.** A single key whose order names both a height and a time that have not come hears `unavailable`, and not `superseded`, until one of them has passed. Its client takes the node that first confirms the refusal for a liar. No format changes.

**Second reader.** Tests fail with the rule taken out of the client, or out of the node. A member's and a clerk's ordinary orders are admitted and believed at once, and so are their recalls, even with no time passing after a handover or a recovery (`TestAnHonestSingleKeysOrderIsAdmittedAndBelievedAtOnce`).
By reading, a withdrawn signature cannot get round the rule, since a postdated order cannot wait in the inbox; the copy that the search now allows changes nothing but the memory of orders; and the cases in `checks/selftest.py` demand the new rule exactly.
