Status: fixed

Found by: a model, as second reader of the fix of 722.

# 801: Anyone who had had one receipt could find its device's tip by timing forged hand-ins

**How it showed.** With four running nodes, a shop that had been paid once put 256 copies of that receipt in an update, with another number and so a false signature.
The median answer took 1.6 ms if the number was the payer's tip, and 20 ms if it was the next. So the shop could tell whenever that device paid anyone, which [250](250-any-member-reads-any-devices-tip.md) and [722](722-the-time-of-an-answer-tells-a-tip.md) meant to stop.

**Cause.** A node looked at the tip first, and checked the signature only of a hand-in that lay beyond it.

**Fix.** It checks the signature first. The same queries then took 18 and 21 ms, and those for the numbers on either side of these 19 and 16.

**Test.** `TestAForgedHandInTakesAsMuchWorkOnEitherSideOfTheTip`. It counts allocations, which a busy machine does not change, and fails with the old order.

**Cost.** A node verifies a hand-in that comes with a query even if it has been confirmed meanwhile. A till sends only those that it has just been told are missing. We did not measure that in a burst. No format changed.

**Second reader.** The test failed with the old order. By reading, a crowd that sends confirmed hand-ins costs a node one verification each, in the turns of the callers' own networks, behind syncs, and their bytes count against the readers' allowances. That is no more than forgeries cost before, or than a stranger can cause with a plain submit. We did not measure it.
