Status: fixed

Found by: a second reading of the fixes of 475 and 522.

# 392: A cheat whose receipt had stretches was not named when it was refused

**How it showed.** A second reader had a device fork its log 502 entries past its grant. The till refused the receipt as "from an account that its receipt does not prove", though the grant was true and its committee in office. With a short log it named her.

**Cause.** The fix of [522](522-a-retired-committees-forgery-names-another-member.md) reads the grant's epoch from the kept hand-in, as one command. A receipt with stretches keeps several.

**Fix.** It reads the last of them. A receipt that is completed by its whole text takes that text's hand-in, so it now keeps its name only if both texts gave the same.

**Test.** `TestAForkIsRefusedInItsPayersNameHoweverLongItsReceipt`, and `TestAWholeReceiptDoesNotVouchForTheNameInAnotherGrant`.

**Cost.** None.

**Second reader.** With the fix taken out, its first test fails. The rest was only read.
