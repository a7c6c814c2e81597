Status: fixed

Found by: a model that looked into a tester's lead.

# 2847: A receipt that was refunded is judged as new

**How it showed.** The lead was that the wallet once said "Still to pay" of a whole payment. We found one way to that answer, in a test, and cannot tell whether it was the tester's. A till took a receipt, but did not note that its verdict was shown, as when a tab is closed within two seconds. It refunded the payment, and was shown the receipt again. The verdict was `partial`, with 0.00 of 5.00.

**Cause.** A verdict that may not have been shown is given again, and that passed over any refund since.

**Fix.** A receipt that has been refunded in full then fails with `already_received`. At first any refund did that, and a model that tested it found that a small one took away a verdict that is promised.

**Cost.** None.

**Tests.** The transcripts "A refund of a part takes away no verdict that was never told" and "A receipt that was refunded before its verdict was noted as told is not new, and leaves nothing to pay".
