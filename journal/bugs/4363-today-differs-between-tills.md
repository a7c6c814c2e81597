Status: open

Found by: a tester, at e5629717.

# 4363: *Today* differs between an account's tills

**How it showed.** A till for staff scanned the receipt of a payment by account number. It counted that, and the owner's device did not, with no word of why. When the owner refunded it, the till went on counting it. The till had also called it not checked, and then counted it.

**Cause.** A payment that answers no request counts as a sale only on a device that was shown its receipt, since it may be wages. A till for staff does not hear of its refund, for the same reason.

**What is left to try.** Count only what every till can read, and show the payments that were scanned here as a figure of their own. No fix has been tried yet.

**Test.** `TestEveryTillOfAnAccountHasTheSameTakings`, which is expected to fail.
