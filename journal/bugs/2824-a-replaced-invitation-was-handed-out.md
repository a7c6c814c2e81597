Status: fixed

Found by: a model that tested the operator's tools.

# 2824: A replaced invitation was still handed out

**How it showed.** After `account invite` for an imported member, running the import again wrote the dead invitation to `accounts.csv`, with no note. The console offered a replaced link in the same way.

**Cause.** An invitation counted as accepted whenever its account had another key, and one row spoke for its whole order.

**Fix.** An invitation is void if its account waits under another one. An import reads all of its accounts to find those.

**Cost.** An import with invitations reads about one more page for each 400 members. The clerk may not read accounts, and so still cannot tell which invitations were replaced.

**Test.** `TestAnImportLeavesOutAnInvitationThatWasReplaced`, in `e2e`, fails without the fix.
