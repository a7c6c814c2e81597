Status: fixed

Found by: a model that read the wallet, and then shown in a test.

# 287: Paying a request could change the note of another payment

**How it showed.** Pat paid the baker for "bread", and then somebody else's request for "rent" that had the baker's reference. Both payments were listed as "rent". A copy of one of Pat's own references changed the note of her sale in the same way. No amount or payee was wrong.

**Cause.** The wallet kept notes by reference alone, and whoever makes a request chooses that.

**Fix.** The note of a request that the wallet pays is kept under its payee and its reference.

**Test.** `TestARequestThatCopiesAReferenceChangesNoOtherPaymentsNote`.

**Cost.** A wallet from an earlier build no longer shows the notes of requests that it paid. It shows those of its own requests.

**Tester.** In Chromium, on real nodes, a wallet paid a baker for "bread" and then another member's request for "rent" with the baker's reference, and each kept its own note, also after a sync. The test fails without the fix. By reading only, a request that names the same payee and reference, or the wallet's own account and one of its references, still replaces that note.
