Status: fixed

Found by: the model that attacked the fixes of 794 to 799 and 802, at bd2053e6.

# 817: After an accepted loss, a new payment was taken for one that had been counted

**How it showed.** Device 3 paid a part of a bill, and the till showed a sum with it. The device and its payment were lost. A new device got the number 3 and paid the rest, and the till said `wrong_till`.

**Cause.** The fix of [795](795-deleting-the-history-makes-a-counted-part-new.md) knew a counted part only by its bill and its numbers, which a loss gives out again.

**Fix.** A run of counted parts also keeps their earliest and latest dates. A part's date is signed, so every counted part still lies within them, and a new device's is later.

**Tests.** `TestAPartFromADeviceThatGotALostOnesNumberIsNotTakenForCounted`.

**Cost.** Each run takes 16 more bytes, and a record that has one in the earlier layout cannot be read. If a wrong clock dates the new part among the lost ones, it is still doubted.

**What failed on the way.** The payer's key cannot tell the devices apart, since a statement does not have it. Clearing the runs at a loss would let a surviving device's counted part pass again.

**Tester.** At 30191e66 the finder's script called the new device's 45.00 good, for "50.00 of 50.00", and the test failed with `wrong_till` when the fix was taken out. By reading, a statement's line has the entry's own signed date, so a counted part cannot fall outside its run, even if the payer's clock goes back. No claim on the page was found untrue.
