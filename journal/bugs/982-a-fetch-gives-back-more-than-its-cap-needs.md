Status: fixed

Found by: the stories, seed 9861315.

# 982: A fetch gave back more than its cap needed

**How it showed.** Story 9861315 broke `fetch_keeps`. A device carried 50. It was capped at 40, and its account's limit was lowered to 0. It fetched for a payment of 1, and was left with 0, so it could not pay.
No money was lost. A member meets this when a payment that fits needs a newer grant, as a payee's terms may ask.

**Cause.** A fetch ignores the ledger's advice to give credit back. But since [344](344-a-grant-is-renewed-above-its-cap.md), a device that gets `cap_reached` cuts its grant to `keep`, in a fetch too.
And `keep` was the whole advice: for a lowered limit, the member's setting and the other devices' shares, as well as for the cap.

**Fix.** The ledger tells a device that fetches, and is above its cap, to keep all that the cap allows. The next ordinary sync asks for the rest.

**Tests.** `TestAFetchCutsAGrantToItsCapAndItsLimitAndNoFurther` and `TestTheStoriesThatFoundBugsNowHold` fail without the fix. No check was changed.

**Cost.** A lowered limit reaches such a device one sync later, as it does any other that fetches. `keep` and `why` change in this one answer; no format does.

**What failed on the way.** We first gave that advice to every fetch. It changed four transcripts of the ledger, in answers whose advice no device follows, so we narrowed it.

**Tester.** On seven real nodes, a device missed the answer that gave it 800, was capped at 300, and had its limit lowered to 100. `pay --fetch` of 150 went through, and the sync after it gave the rest back. Both tests fail without the fix, for the stated reason, and 1,500 new stories passed with it.
The cost is a little more than the page says: the answer is recorded in its block, under the same version of the rules, so a build without the fix fails the audit of an archive that has such a fetch. That is allowed only because there has been no release.

**Since then,** a fetch obeys a lowered limit too, since it [renews the grant](../one-rule-for-grants.md). It still gives back nothing for the other devices.
