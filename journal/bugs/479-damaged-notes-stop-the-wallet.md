Status: fixed

Found by: a model, as second reader of the fix of 436.

# 479: A damaged list of notes or dates stopped the whole wallet

**How it showed.** In a test, a wallet whose list of notes was damaged could make no view, and said to report the device lost. Its log and its receipts were whole. By reading, it could also neither make nor pay a request with a note.

**Cause.** Every list of payments looks up notes and dates, and failed if that did. This is older than the tables of [436](436-memory-that-still-grows.md).

**Fix.** The wallet goes on without the damaged list, and shows the notice of [478](478-a-shelf-that-cannot-be-read.md) each time that it is opened and meets it.

**Test.** `TestAWalletThatHasLostAnyPageSaysSoAndGoesOnButCallsNoOldReceiptGood`, seen to fail first.

**Cost.** A new note or date that belongs in a damaged list is not kept.

**Second reader.** With the fix taken out, its test fails. The rest was only read.
