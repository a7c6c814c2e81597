Status: fixed

Found by: the model that tested the clients, at 820dc5dc.

# 291: One payment was called good at two tills, through "Ask for the rest"

**How it showed.** A customer paid 0.01 towards a bill of till A, and showed the receipt at till B of the same shop. B offered to ask for the other 50.00. It called that payment good when it arrived, and so did A when it scanned the receipt. No fault or tampering was needed.

**Cause.** A till added up any bill that a receipt named, and made the request for the rest under that bill's reference, which names the till that may call it good.

**Fix.** With no request in hand, a till adds up only its own bills, so B just doubts the receipt as another till's. And no device makes a request under another's reference: if it is asked to add up such a bill, the rest gets a new one.

**Test.** `TestATillAsksForTheRestOfNoOtherTillsBill`.

**Cost.** A bill must be finished at the till that began it, or be asked for anew.

**What failed on the way.** Nothing.

**Tester.** A tester who wrote none of the fix ran the finder's cases at 62f222b1, on seven real nodes in Chromium. The second till only doubted a part of the first one's bill, whether its reference was real, copied or made up, and never offered to ask for the rest; the first till finished its own bill as before. The test fails with the fix taken out. Two tabs of one till could still each ask for the rest of a bill, and each call its payment good.
What the tester found is [868](868-two-tabs-notice-one-sale.md).
