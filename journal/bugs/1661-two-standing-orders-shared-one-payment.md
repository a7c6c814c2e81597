Status: fixed

Found by: [the second review of what businesses use](../review-of-business.md#the-second-review).

# 1661: two standing orders shared one payment

**How it showed.** A device took the orders `Rent` and `rent`, to one payee and for one day. It paid the first, and counted the second as paid without a word. Since [1564](1564-a-preview-passed-what-paying-refused.md) their payments had one name, though the orders still had two.

**Fix.** An order's name ignores case by the same rule, so the second is `repeated` or fails with `name_used`.

**Test.** "An order's name is the same whatever its case" in `member/testdata/standing.txt`.
