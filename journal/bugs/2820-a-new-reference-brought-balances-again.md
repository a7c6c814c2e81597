Status: fixed

Found by: a model that tested the reading of files.

# 2820: A new reference brought an edited list's balances again

**How it showed.** A list had brought its balances. Its old numbers were then removed, or given a letter, and it was imported with a new `--ref` and `--namesakes`. Every member had a second account with the balance.

**Cause.** Only old numbers, or the hash of the whole list, could contradict a new reference. The manual itself tells a steward to put a letter before numbers that are taken.

**Fix.** Further books are compared with each earlier list, which the cooperative's statement holds. That is done before they are drafted, and again before each steward proposes or approves them, on the command line and in the console. Only balances other than zero count, and none that was undone. Any of three signs gives `already_imported`, whatever the flags:

- Half of the shorter list, and at least two members, have the same name and balance in both.
- Of the names that a list has only once, three quarters are in both, and at least two.
- The same holds for the balances, with at least five. At first their signs were ignored, and a model that tested this had an honest short list refused. One that shares five balances of six with a short earlier list still is.

One equal row is not enough, since two large cooperatives have such rows by chance.

**Cost.** Each of those steps reads the cooperative's whole statement and all accounts. A ledger's first books cost nothing more. Two sets of books that have nearly the same members cannot both come under those names.

**What it cannot see.** A list in which most names and most balances have changed is another list, for all that its rows show. Two copies that were both checked before either was in are [3002](3002-a-list-came-twice-while-one-copy-stalled.md).

**Tests.** `TestANewReferenceDoesNotBringAnEditedListAgain` in `e2e`, and `TestFurtherBooksAreComparedWithEachEarlierList` in `app/steward`. Both fail without the fix.

**Later.** See [4199](4199-a-flat-fee-hid-the-same-books.md) for a flat fee, and [4200](4200-books-that-share-nothing-come-twice.md) for what remains.
