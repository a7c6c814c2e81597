Status: fixed

Found by: a model that tested the operators' tools.

# 2911: A sync called a receipt paid, but gave the balance and the grant from before it

**How it showed.** Six sellers held receipts of one payer who was offline, and synced at about the same time. In 7 syncs of 180, the receipt was listed as paid, but neither the balance nor the grant counted it. Release 2.0.0 does the same.

**Cause.** A sync refilled and read again only if it counted a hand-in of its own. When another seller's hand-in confirmed the payer's log after the read, a later look-up found the receipt paid, and the sync ended there.

**Fix.** Outside a rush, a sync also refills and reads again if a receipt turns out paid that the read had found missing. In a rush it asks for nothing more, since the nodes have no room to spare, so the balance may then lag until the next sync.

**Cost.** Such a sync makes the two further requests that it would have made if its own hand-in had come first.

**Test.** `TestASyncCountsAReceiptThatOthersHandInAfterItsRead`, in `client`, which also counts the requests.
