Status: fixed

Found by: a tester, at e5629717.

# 4312: A capital letter made a receipt a forgery

**How it showed.** A receipt that was passed on as text began `Tally1:`. The till called it forged, and its payer was charged.

**Cause.** The wallet took the prefix in any capitals, and the device did not. The device's refusal had the code of a forgery.

**Fix.** Both read the prefix with `CutReceiptPrefix`, which takes any capitals. So do the command line and the reader of long receipts.

**Test.** `TestAReceiptsPrefixIsReadInAnyCapitals`, in `web/internal/wallet`.

**Cost.** None.
