Status: fixed

Found by: the review of 13a9591.

# 117: a node that was removed went on reading new blocks

**How it showed.** The key of a node that the stewards had replaced fetched blocks with later payments: from any node until the next handover, and for good from one that had it as a seed.

**Cause.** Such a node stays a peer, so that it hears of handovers and can be asked for its last blocks, and every peer was served the archive.

**Fix.** Blocks and their digests go only to the newest committee's nodes, and to those that a stewards' order has invited to catch up. Any peer still gets certificates and handovers, which show no payment.

**Test.** `TestLong_ANodeThatWasRemovedReadsNoLaterBlock` in `internal/node`.

**Cost.** A retired node cannot mend its own archive from its peers. A newcomer is served only by nodes that have seen the order since they last started, even if others have it as a seed.

**Second reader.** Without the fix the test failed. A removed node could still get blocks in two ways, bugs [170](170-invited-while-being-removed.md) and [171](171-a-recoverys-offer-goes-to-any-peer.md). By reading, it still serves its last blocks, and no recovery needs it to fetch any.
