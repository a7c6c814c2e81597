Status: fixed

Found by: the model that attacked the undoing of 994's fix, at 5ceb95e7. The mend of 998 caused it.

# 999: A new sentence of the runbook had the stewards pay a thief

**How it showed.** After an accepted loss, a thief went on paying from a stolen phone, with no fork. The runbook said to honour what `balance` showed waiting. That was 90.00, of which 60.00 went to the thief's friend.

**Cause.** That sentence contradicted the one before, which says to honour no more than the payees' receipts show.

**Fix.** Both now say to go by the receipts of the payees that the member names. No code changed.

**Test.** No test reads the runbook. `TestHonouringPaysTheSpendsThatWaitedAndNoOthers` holds that an honour pays no more than its amount, on which the advice rests.

**Cost.** None.

**Tester.** At eaafd0e3 the finder's case was run again by the new words, honouring 40.00 and then 30.00 by the payees' receipts. The shop and the mill were paid and the thief's friend got nothing, whether the friend handed in first or last. The control with no thief paid the same, and the audits passed.
