Status: open

Found by: a model, while designing parcels.

# 3600: A parcel wins no refill once a later payment of its device has reached the ledger

**How it shows.** A member packs a parcel and then pays somebody. That payee hands the receipt in before the parcel is delivered, because it has signal or a quicker carrier. The reply then says `stale_request`. The log is confirmed, the receipts settle and the device keeps what is left of its grant, but that is neither renewed nor raised until the next parcel.

**Cause.** The ledger takes a request as fresh only if it was made after every spend that the ledger knows of (`isFresh`). That keeps a restored backup from winning a grant that nobody can spend.

**What is done.** Parcels that are delivered together cannot overtake each other: see [the design](../parcels.md#three-requests).

**Why it is open.** A fix changes what a block does. A request would have to say that it is carried, and the ledger would then let it win though its log ends early. A backup's parcel could then win too, and raise the ledger's request number above the original's, which stops the original as a copy. That needs the stories of copies to be played again, for a loss of one trip.

[The review](../review-of-parcels.md#bug-3600) found no fix that leaves blocks alone.

**Test.** `TestAParcelWinsARefillThoughALaterPaymentHasOvertakenIt`, in `client`, is expected to fail.
