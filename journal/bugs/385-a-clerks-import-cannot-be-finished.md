Status: fixed

Found by: a model, as second reader of the fix of 304.

# 385: A clerk who is appointed for the rest of an import cannot finish it

**How it showed.** 400 of 401 accounts were open, and the clerk was appointed for one more. The import failed with `beyond_clerk`, and wrote no keys for the 400.

**Cause.** The appointment voids the import's orders, so they are drafted again. The check of the clerk's count asked whether each *order* had been carried out, and the new ones had not.

**Fix.** It asks by name, with an order that has expired and so can do nothing. The console uses the same check.

**Test.** `TestAClerksImportIsFinishedAfterTheClerkIsAppointedForTheRest`, seen to fail first.

**Cost.** None that we know of.

**Second reader.** With the old question put back, its test failed with `beyond_clerk`. The question expires at time 0, so no node can use it to open an account.
