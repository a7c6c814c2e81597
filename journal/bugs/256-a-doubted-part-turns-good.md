Status: fixed

Found by: the model that attacked the fix of 274, at 37352486.

# 256: A part with no sum turned into a good payment once it was confirmed

**How it showed.** A till asked 50.00, and was shown 5.00 that it could not check. The browser's quota had room for the receipt, but not for the sum. Room and signal came back, and the screen turned to "This payment is good", in 5 runs of 5.

**Cause.** The fix of [274](274-a-part-is-called-good-on-a-full-disk.md) lets a worse doubt stand, and the page ends that doubt by itself when the payment is confirmed.

**Fix.** It does so only for the whole amount. For any other it says that the bill could not be added up.

**Tests.** `TestLong_ADoubtedPartDoesNotTurnGoodWhenItIsConfirmed`, which alters the program's answer to what that fault gives.

**Cost.** None.

**Tester.** The finder's script was run again in Chromium against seven nodes, with the browser's real quota. With 1,000 and 1,100 bytes left, the part of 5.00 stayed "Not checked yet" after room and signal came back, and the control showed "Still to pay 45.00". With the fix taken out, its test fails on a green "This payment is good".
