Status: earlier release

Found by: the model that fixed [2226](2226-an-old-name-in-other-capitals-pays-again.md).

# 2422: A long name that version 2 stored in scattered capitals pays again

**How it shows.** Version 2 paid under `wAgEs-oF-tHe-pIcKeRs-iN-jAnUaRy`. The same name in lower case pays again.

**Cause.** Only a hash was kept, and each letter doubles the spellings to try. Beyond 16 letters, the device tries those in which each word is in lower case, in capitals or capitalised, and those that differ in a few letters from lower case or from what was typed.

**Why we know of no fix.** A name may have 200 letters, so no search can be whole. The device could instead refuse a long name whenever version 2 had made an equal payment. That would refuse every later month's rent from a script with long names, and would still pay a batch again in which one row was corrected.

**Test.** `TestALongNameThatVersionTwoStoredInScatteredCapitalsPaysOnce`, which is expected to fail.

**Second reader.** The argument holds for names of over 16 letters. It did not cover a standing order's name of 9 to 16 letters, which could be missed too, and is now fixed as [2644](2644-an-old-orders-name-in-other-capitals.md).

**What is fixed.** `WagesOfThePickersInJanuary` was beyond the search too. The device now also tries spellings in which no two capitals stand side by side. That finds six words in 26 letters, and four in 43. Five words in 45 letters were tried, and are still missed.
On a device that has names from version 2, a new name of 26 letters then took 36 ms to check, against 13 ms before, on a busy machine. The test is `TestANameThatVersionTwoStoredAsWordsRunTogetherPaysOnce`.

A model that tested this found ordinary names that are still missed: those with an acronym or a word of one letter, such as `UpperFarmVATRefundJanuary`, and those of seven words.
