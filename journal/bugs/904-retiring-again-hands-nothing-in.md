Status: fixed

Found by: the tester who attacked the fixes of 893 to 896, at 37352486.

# 904: `device retire` exited 0, and handed nothing in, if it was the first to hear that its sales were lost

**How it showed.** A till took 40.00 and retired, in blocks that were lost. It was retired again, as the runbook says. That exited 0, and the shop had 0.00.

**Cause.** It settled before it heard of the loss, when it had nothing waiting.

**Fix.** Retiring first asks for the newest certificate, and tells the device of any loss.

**Tests.** `TestATillThatIsRetiredAgainAfterALossHandsInItsLostSales`.

**Cost.** One more round of calls for each retirement.
