Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 1562: a comma cut an amount in two

**How it showed.** Under `name,account,amount,ref`, a row that ended in an unquoted `1,250.00` paid 1.00, with the ref `250.00`. Limits were misread in the same way. Only a row that was wider than its headings was checked.

**Fix.** The reader of tables refuses any row in which two unquoted cells could be one amount, if that would change an amount that is read. [Batches](../batches.md#a-comma-inside-an-amount) says what it still believes.

**Test.** `TestADoubtfulFileIsRefusedWithItsLineAndCause` in `app/table`, and `TestAnAmountThatACommaMayHaveCutIsRefusedButNumbersSideBySideAreNot` in `app/steward`.
