Status: fixed

Found by: a model, as second reader of the fix of 390.

# 394: After a late answer from the last committee, an honest receipt was doubted

**How it showed.** A second reader held back the answer to a sync while the committee changed, had the device sync again and make a typed payment, and then gave it the answer.
The receipt, made again, was pending as `wrong_till` at the payee's only device.

**Cause.** The fix of [390](390-an-old-payment-under-a-later-grant.md) kept the later proof of a grant only within one epoch. So the receipt had a grant older than its entry's `granted_at`.

**Fix.** A proof from a later epoch that the device knows is kept too.

**Test.** `TestAReceiptThatIsShownAgainAfterALateAnswerOfTheLastCommitteeIsGood`.

**Cost.** None.

**Second reader.** With the fix taken out, its test fails. The rest was only read.
