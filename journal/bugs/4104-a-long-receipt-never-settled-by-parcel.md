Status: fixed

Found by: a tester, at e5629717.

# 4104: A long receipt never settled by parcel

**How it showed.** A stall's receipt had 6,000 earlier payments. Six parcels in a row carried none of it.

**Cause.** A parcel took all of a receipt's stretches or none, and each began again from the first.

**Fix.** The room that other receipts leave goes to the first stretches of one long receipt. The parcel asks whether the last eight of those were confirmed, and the till then forgets the ones that were.

**Test.** `TestALongReceiptGetsThroughInSeveralParcels`, in `client`.

**Cost.** If an accepted loss then takes those entries, the till needs the receipt's text again, or a sync by its payer.
