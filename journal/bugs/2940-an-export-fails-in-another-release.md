Status: fixed

Found by: a model that tested the fix of [2666](2666-making-good-confirms-another-tills-bill.md), which caused it. No release had it.

# 2940: An honest export failed to verify in another release

**How it showed.** Under version 3, the stewards made a sale good by its receipt number. An export by 2.0.0 then failed the new `verify` with `bad_export`, and the reverse.

**Cause.** `verify` writes the journal again and compares the two. 2.0.0 writes the whole reference of a `made_good` or `recouped` posting, and the new build wrote only the part that a statement's line has.

**Fix.** The journal has the posting's whole reference.

**Cost.** The description of such a posting ends with the sale's audience and the start of its hash.

**Test.** `TestAJournalWordsANamedSaleAsTheSecondReleaseDoes`.
