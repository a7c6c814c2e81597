Status: fixed

Found by: a model that tested the core.

# 2438: A long note that ends in `@till07` loses its zero

**How it showed.** Both statements had `@till7`.

**Cause.** The device took the ending for a till's number, and wrote that number again.

**Fix.** An ending that no till would write stays in the note.

**Cost.** None was seen.

**Test.** `TestALongNoteThatEndsLikeATillsNameIsKeptWhole`.
