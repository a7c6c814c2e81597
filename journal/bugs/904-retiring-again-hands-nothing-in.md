Status: fixed

Found by: the model that attacked the fixes of 893 to 896, at 37352486.

# 904: `device retire` exited 0, and handed nothing in, if it was the first to hear that its sales were lost

**How it showed.** A till took 40.00 and retired, in blocks that were lost. It was retired again, as the runbook says. That exited 0, and the shop had 0.00.

**Cause.** It settled before it heard of the loss, when it had nothing waiting.

**Fix.** Retiring first asks for the newest certificate, and tells the device of any loss.

**Tests.** `TestATillThatIsRetiredAgainAfterALossHandsInItsLostSales`.

**Cost.** One more round of calls for each retirement.

**Tester.** Its finder ran the script again on seven real nodes at 33752362: the lost sale was handed in and paid, for a till that had retired, one that was replaced, and one still in use, and for a wallet in Chromium. The fix widens 906, since a copy's paid receipts now wait again before its first report.

**Tester.** 
On real nodes the finder's script now hands the sale in and pays the shop, both for a till that had retired and for one that was replaced. Four tills whose payers had also lost their grants were refused with `receipts_waiting` when retired again, and were paid once the payers synced. The test fails without the fix, and no existing test was changed.
