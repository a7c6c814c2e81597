Status: fixed

Found by: a tester, at e5629717.

# 4315: The rest of a shared bill was called paid

**How it showed.** One member paid 4.00 of 10.00, and another 3.00. The seller's link for the last 3.00 gave the first member `already_paid`.

**Cause.** The payer cannot tell whether that link counts its 4.00: the seller would make the same link if others had paid 7.00. So it must ask for an amount, but its refusal had the code of a paid request.

**Fix.** The code is `already_paid` only if the account's own parts leave less than the request asks for. Otherwise it is `amount_needed`, which the command line gives as `usage`.

**Test.** `TestTheRequestForTheRestOfASharedBillIsNotCalledPaid`, in `member`.

**Cost.** The member must still type the amount.
