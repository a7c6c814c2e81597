Status: fixed

Found by: a model, as second reader of the fix of 344.

# 347: An honest device is not renewed if a hand-in overtakes the cut of its grant

**How it showed.** In a test of the client, a phone that had just been capped paid while the second request of its sync ([344](344-a-grant-is-renewed-above-its-cap.md)) was on its way, and its payee handed the receipt in first.
The sync ended with `cap_reached`, though the cap allowed more, and left the grant with an hour to run.

**Cause.** The request was stale, so its release did not count. The ledger now says `cap_reached` ahead of `stale_request`, and the client asked only once more after that.

**Fix.** A sync or a fetch asks again after each cut, up to three times.

**Test.** `TestASyncThatCutsAGrantRenewsItThoughAHandInOvertakesIt`, seen to fail first.

**Cost.** One more exchange in that case.

**Second reader.** Without the fix its test failed. A fetch that a hand-in overtook was renewed too, and one beyond the cap still took two exchanges.
