Status: fixed

Found by: the model that attacked the undoing of 994's fix, at 5ceb95e7.

# 876: A phone's refusal outlived the accepted loss that undid it

**How it showed.** A phone paid a shop 40.00, and a copy's payment was confirmed under the same number. The phone synced, and was told so. An accepted loss took the copy's block, and the shop was paid. The phone went on saying that the 40.00 never reached the shop (2 of 2 on real nodes). A member who believed it would pay twice.

With no copy: a payment bounced, a loss took that, its payee's account was opened, and it was paid. It was listed as confirmed, but a notice that nobody had seen yet still said that it came back (2 of 2).

**Cause.** A device that heard of a loss asked again only about the payments that it had as confirmed. And nothing took back a notice that a payment was refused.

**Fix.** It asks again about its refused payments too. When it finds a payment in its statement, it drops any unseen notice of its refusal. The till's part is open, as [877](877-a-tills-refusal-outlives-a-loss.md).

**Tests.** In `client`, `TestAPaymentIsNoLongerRefusedOnceALossHasGivenItsNumberBack` and `TestTheNoticeOfABounceGoesOnceThePaymentIsPaidAfterALoss` fail without the fix. `TestARefusalStandsIfALossLeavesItsCause` passes either way, and guards the refusals that are still true.

**Cost.** After a loss, a refusal that is still true reads as saved until a sync has asked, and then its notice is given again. A device whose enrolment was lost cannot ask, so there it stays saved. An unseen notice stays until the payment is found paid, since to drop it sooner could lose true news. A member who paid again before the loss has paid twice, and needs a refund.

**What failed on the way.** Nothing, for the phone.

**Tester.** A tester attacked the fix on real nodes at 4339ddbb. Refusals that a loss had undone became confirmed, and their notices went, also with racing or killed syncs and on a lost or retired device; those that were still true came back at the first sync. Two things broke: a copy that has heard of the loss but not yet synced gives a receipt for a payment that it had rightly refused, which is new with this fix, and `device retire` in place of a sync pays the payments but still prints their unseen "Not paid" notices. The tests fail with either half of the fix taken out.
What the tester found is [898](898-a-receipt-for-a-payment-in-doubt.md) and [899](899-retiring-said-that-a-paid-sale-never-arrived.md).
