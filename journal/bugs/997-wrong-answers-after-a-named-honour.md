Status: fixed

Found by: the model that attacked the fix of 994, at a8dc90d7.

# 997: After a named honour across a fork, the phone and the till were wrong about who was paid

**How it showed.** A phone paid a shop 40.00 and then a mill 30.00. A thief's payment was confirmed under the first number, the stewards honoured the second by its claim number, and the phone turned up.

- If the grant was from after the loss, the phone called the shop's payment confirmed, though the shop had nothing. The mill's till called its sale refused, though it was paid (2 of 2).
- If the phone turned up before the honour, it went on saying that the mill's payment never arrived, after it had (2 of 2). A member who believed that would pay twice.
- If it turned up afterwards, it said that the shop's account did not exist (3 of 3).

**Cause.** The attempt at [994](994-a-thief-vetoes-an-honour.md) let the ledger confirm entries from both sides of a fork, and take the head of the later one. A device takes a matching head as proof of its whole log, and devices and tills take the losing side of a fork as final.

**Fix.** That attempt is undone, so the ledger confirms one side of a fork only.

The finder's cases then still gave the false reason in one, with no honour: when the lost blocks had confirmed the phone's payments. That part is older. The device took any refused payment with a number that it once had as confirmed for one that bounced. It now keeps the reason with the refusal.

**Tests.** `TestAPhoneAndItsPayeesSayWhoWasPaidAfterAnHonourAcrossAFork` in `client`, with those four cases, and `TestAPaymentThatLostItsNumberAfterALossIsNotSaidToHaveBounced`. The case "the grant is from after the loss" pins today's behaviour, and passes before the revert too, so it does not guard the first point above. Its honour has no claim numbers, and the ledger refused such an order then as well.

**Cost.** 994 is open again. The mill's sale is lost to the fork like the shop's, and both tills and the phone say so. A device's log has a new value for such a refusal, which an older build calls corrupt.

**What failed on the way.** No mend of named sales was built. It would have changed the ledger, the device and the till at once.

**Tester.** At 5ceb95e7 a second reader reran five of the finder's cases on seven real nodes, and three more in which a thief took one, three or five numbers after a loss: each honour across a fork was refused, and the phone's answers and reasons agreed with the balances. Both tests fail with a487dbf7 taken out, but the case "the grant is from after the loss" passes on the tree before the revert. The same harm was reached by an older way, with no honour: a phone or a till that refused a payment as forked before an accepted loss still calls it unpaid once it has been paid (2 of 2 each). Three smaller wrong answers are older too: a copy refuses an entry at the tip that both copies share, a copy blames another copy for a bounce, and an unseen notice of a bounce outlives the loss that undid it.
What the tester found is [876](876-a-refusal-outlives-a-loss.md), [877](877-a-tills-refusal-outlives-a-loss.md), [878](878-two-copies-make-the-same-payment.md) and [879](879-a-copy-blames-a-bounce-on-the-other.md).
