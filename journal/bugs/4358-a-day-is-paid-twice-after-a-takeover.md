Status: open

Found by: a review.

# 4358: A day of a standing order is paid twice after a takeover

**How it showed.** A phone paid a week's rent, lost signal before it handed that over, and was reported lost. Its successor paid that week. The landlord was paid again when the old phone synced, or when the stewards made its receipt good.

**Cause.** The successor cannot tell a payment that was never handed over from a day that was never paid, and the ledger refuses no saved spend. A payment does not name its order's period, so nobody sees the repeat.

**What is left to try.** Let each instalment name its order and its period, and pledge it before it is saved, as a request is. The successor then hears that the day is being paid, and `make-good` can warn that it has been. No fix has been tried yet.

**Tests.** `TestADayThatALostDeviceHandsOverAfterTheTakeoverIsPaidOnce` and `TestADayThatASuccessorHasPaidIsNotMadeGoodAsWell`, which are expected to fail.
