Status: fixed

Found by: a tester, at e5629717.

# 4107: An ordinary answer misdated a parcel's grant

**How it showed.** A payment with signal ended a grant 30 s early. After a reboot it lengthened one by 30 s, and the phone paid from an expired grant.

**Cause.** One reply had dated the grant by the ledger, and the ordinary answer dated the next by its packing, which was earlier. With no uptime, the device took that for a clock that had been set.

**Fix.** A device remembers when it packed its last 64 parcels, so every answer gives a grant the same date. That also ends the cost of [bug 3980](3980-a-lagging-estimate-lengthened-a-grant.md), a fast clock that shortened such a grant.

**Test.** `TestAGrantFollowsFromTheNewestAnswerHoweverAnswersArrive`, in `client`, and `TestAFastClockTakesNothingFromAGrantThatAnotherParcelsReplyBrings`.

**Cost.** A grant that another parcel's reply brings no longer gains the days of its trip. Each parcel takes 56 bytes of the device's record.
