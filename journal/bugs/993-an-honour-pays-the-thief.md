Status: fixed

Found by: the model that attacked the fix of 907, at ea04d91a.

# 993: An honour that was meant for a shop paid a thief

**How it showed.** A phone paid a shop 70.00 in blocks that were lost, and was stolen. The thief signed another payment with that number and amount, which came first. The honour paid the thief, even after the shop's receipt had got the device barred.

**Cause.** An honour names a number and an amount, and since the fix of [907](907-reported-lost-after-a-loss.md) it was not bounded by a grant.

**Fix.** It is refused for a barred device, and the runbook has each payee hand in first. A payment that was put in the place of theirs then proves a fork. Stewards who leave out that step can still pay a thief. That part is open, as [994](994-a-thief-vetoes-an-honour.md): an order that named each sale closed it, but caused worse bugs and was undone.

**Tests.** `TestOnlyTheStewardsHonourBeyondAKnownGrantAndNeverForABarredDevice`.

**Cost.** The payees of a barred device cannot be paid in this way.

**Tester.** The finder's cases were run again on seven nodes, with the stewards giving the honour. When the shop handed in before the honour, the thief was never paid; when that step was left out, the thief was paid, as the page says. But a thief who signs a fork after the shop has handed in gets the device barred, and the shop's own waiting payment can then not be honoured (2 of 2; 994), which the page's cost covers only in general. The test fails with the check of the bar taken out.

**Tester.** At a8dc90d7, on seven nodes, a thief handed in payments with the true sales' numbers and amounts before the shops did. The stewards' honour by number alone was refused, the member's by claim numbers was refused, and the stewards' by claim numbers paid the two shops and never the thief (2 of 2). The tests fail with the check of the hashes taken out. What the new order broke is on the page of 994.
That commit has since been undone.
