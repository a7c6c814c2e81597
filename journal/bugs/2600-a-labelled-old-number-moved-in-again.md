Status: fixed

Found by: a model that tested the reading of files.

# 2600: `No. 71` moved in again beside `71`

**How it showed.** A list had brought its balances. Its old numbers were then written as `No. 71`, and it was imported with `--ref` and `--namesakes`. Every balance came again. So it did with `A-17` for `A17`.

**Cause.** [2512](2512-an-old-number-with-an-apostrophe.md) saw through what spreadsheets add to a number, but not through what typists add.

**Fix.** An import compares only a number's letters and digits, and where signs stand between two digits. It leaves out a label such as `No.` or `Member`, and zeros in front. A letter still makes another number, since that is how two sets of books are kept apart.

**Cost.** `A-17` and `A17` cannot be two members.

**Test.** `TestAnOldNumberIsKnownHoweverItIsSpelt`, in `app/steward`. With the code from before 01ae4c14, it fails for `No. 1300`, `A-17` and 15 other spellings.
