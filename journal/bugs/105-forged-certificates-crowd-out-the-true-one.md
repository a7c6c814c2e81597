Status: fixed

Found by: the review of 13a9591.

# 105: forged certificates crowded out the true one

**How it showed.** Two liars and one short restart stopped confirmation for as long as the liars sent forged certificates. With five honest nodes up and linked, no sync was confirmed in 90 s.

**Cause.** The only true certificate came in a peer's news. `Voter.Offer` put it in the voter's inbox, and dropped it if that was full. Each forgery cost five signature checks, so the liars could keep it full.

**Fix.** Offers have a queue of their own, which no peer can write to. And a peer that has sent eight false certificates for a height gets no more checked there, so a flood no longer slows the honest peers' votes either.

**Tests.** `TestAnOfferedCertificateIsNotCrowdedOutByPeersMessages` and `TestALiarHasOnlyAFewForgedCertificatesCheckedAtAHeight` in `internal/node/confirm`; `TestLong_AFloodOfForgedCertificatesDoesNotKeepATrueOneOut` in `internal/node`.

The simulation's liars were not taught this. Work takes no time there, so no flood can keep a queue full.

**Cost.** None known.

**Second reader.** With each part of the fix taken out, its test in `confirm` failed. Reading found no way to use up the eight tries of an honest peer, or of the offers.
