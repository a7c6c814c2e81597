Status: fixed

Found by: a model, while designing parcels.

# 3600: A parcel wins no refill once a later payment of its device has reached the ledger

**How it shows.** A member packs a parcel and then pays somebody. That payee hands the receipt in before the parcel is delivered, because it has signal or a quicker carrier. The reply then says `stale_request`. The log is confirmed, the receipts settle and the device keeps what is left of its grant, but that is neither renewed nor raised until the next parcel.

**Cause.** The ledger takes a request as fresh only if it was made after every spend that the ledger knows of (`isFresh`). That keeps a restored backup from winning a grant that nobody can spend.

**What is done.** Parcels that are delivered together cannot overtake each other: see [the design](../parcels.md#three-requests).

**Fix.** From version 5, a parcel's request says that it is carried, and wins though its log ends early. [The review](../review-of-parcels.md#bug-3600) had found no fix that leaves blocks alone, and [the design](../version-5.md#overtaken-parcels) says how the ledger still tells most backups from their originals.

**Tests.** `TestAParcelWinsARefillThoughALaterPaymentHasOvertakenIt`, in `client`, and in `internal/ledger` `TestAnOvertakenParcelWinsItsRefill`, `TestAnOvertakenParcelGivesBackJustWhatItSays` and `TestABackupsParcelWinsNothingOnceItsOriginalHasAskedFromLaterInTheLog`.

**Cost.** A backup's parcel can win if its original has paid since, but has not asked for a refill since it paid. Both then stop as copies, where only the backup did.
