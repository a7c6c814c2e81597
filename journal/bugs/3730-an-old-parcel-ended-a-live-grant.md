Status: fixed

Found by: a model, with [the village](../a-village-with-a-carrier.md) and its outside check.

# 3730: The reply to an old parcel could end a live grant

**How it showed.** On two of the village's first three seeds, a member opened a reply and could then pay nothing. One had had 122.44, good for another week. On real nodes, `parcel open` moved three grants' ends back by up to 16 s.

**Cause.** A parcel arrived weeks late. Its reply told of a grant that a later parcel had won, whose own reply was lost. The device had forgotten when it made that request, so it counted the grant from the old parcel's packing. It took that grant in place of the one that it had.

**Fix.** A request is later than the one whose grant it renews. So the device counts from that grant's start, if that is later than the packing.

**Test.** `TestAnOldParcelsReplyDoesNotBringAGrantsEndForward`, in `client`.

**Cost.** None. The grant still ends no later on the device than at the ledger.

**Since then,** a device [remembers when it packed each parcel](../one-rule-for-grants.md), and that has replaced this fix.
