Status: fixed

Found by: a model that tested the clients.

# 2405: a full phone could not show a saved payment's receipt

**How it showed.** With its quota full, the wallet did not open if a minute had passed since its last write.

**Cause.** Every operation notes the time once a minute, and failed if that note did.

**Fix.** An operation that has nothing else to save succeeds without the note. Any that saves something still saves the time with it. A second tester found the same fault in the first write of an upgrade from 2.0.0, which may now fail too.

**Cost.** None.

**Tests.** `TestADeviceThatCannotNoteTheTimeStillShowsWhatItHasSaved`, in `device`, and `TestTheFrozenShopOpensThoughItsLogCannotBeWritten`, in `member`.
