Status: fixed

Found by: a model, as second reader of the fix of 871.

# 931: A repeat of the dues that expires on its way is called done, and voids nothing

**How it showed.** In a test of the client, a liar held back a draft that set the dues to 300. The stewards repeated the month's charge of 3, and their order arrived a day late. They were told `repeated`, and the draft was then carried out.

**Cause.** An expired order decides nothing, but it gets `repeated` if its action has been done. A direct order lasts a day, and a draft 14.

**Fix.** The client gives such an order again, as it does one that is superseded. That is safe, since the month is charged once under its name. The protocol tells other clients to do so.
A file that has expired still gets `repeated`, which is true of the charge. Its signers are shown its expiry, and a draft that the commands dated earlier has expired before it.

**Test.** `TestARepeatOfTheDuesThatExpiredOnItsWayIsGivenAgain`, in `client`. It failed before.

**Cost.** One more order, in that case alone. No format changes.

**Second reader.** Its test fails with the fix taken out. Nothing was found by reading it.
