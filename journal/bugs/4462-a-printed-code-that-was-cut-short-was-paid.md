Status: fixed

Found by: a tester, at 24e3d881.

# 4462: A printed code that was cut short was paid

**How it showed.** A printed code that was cut to 160 letters was paid with no note and no till, and the till that made it said `wrong_till`. The same code with no check was refused.

**Cause.** It is also on e5629717, which refuses no cut code, and the fix of [4310](4310-a-damaged-request-was-paid-beside-its-bill.md) missed it. That fix looked for a broken name card only in a request with no check. In a printed code, all that the check covers comes before the card.

**Fix.** Every request that ends in a broken name card is refused.

**Test.** `TestAPrintedCodeThatIsCutInItsNameCardIsRefused`, in `member`.

**Cost.** None. The [check](../a-check-on-requests.md) still does not cover the till or the note, so a cut that falls outside the card can drop those. The right account then still gets the right amount.
