Status: fixed

Found by: a model that tested the core, with the real programs.

# 2452: A retirement that lands late lets two tills call one payment good

A shop's oldest device was retiring when three nodes paused, so the command failed. The member read the balance on it, and went on using it with no signal. The nodes came back and confirmed the order. That device and its successor then both called a typed payment good.

**Cause.** A successor does not wait after a retirement, since the device gives up its turn before it signs. But it took the turn back at its next read, while its order stayed good for a day.

**Fix.** The device resigns until its order expires, and takes the turn back only on a view of the account from after that. No rule changes, so this holds under version 2 as well.
Having the successor always wait would have left every shop that retires a till with no good typed payment for 14 days.

**Cost.** After a retirement that fails with its order sent, the device doubts typed payments and refunds none for a day. A device that still runs release 2.0.0 keeps the bug.

**Test.** `TestADeviceTakesNoTypedPaymentWhileItsRetirementCanStillLand`.
