Status: fixed

Found by: a model, as second reader of the fix of 402.

# 464: A wallet whose program died as it paid said that the payment had not worked

**How it showed.** In Chromium, with the program's death staged between saving a typed payment and answering the page, the page said "That did not work. Open the wallet again". The payment had been made, so a member who believed it would pay twice.

**Cause.** It is [402](402-saved-and-never-printed.md) in the wallet: the page took no answer for a refusal.

**Fix.** The page says that the payment may have been made, and to look in the history, which lists it with its receipt.
A tab that dies whole says nothing, and the first screen then lists the payment. A request cannot be paid again, but a member who types the same payment afresh makes a new one.

**Test.** `TestLong_AWalletThatDiesAsItPaysDoesNotSayThatThePaymentFailed`.

**Cost.** None.

**Second reader.** Without the fix its test fails. It also failed now and then with it, when another call was under way at the staged death: the page threw on that call's late answer, and reported its failure. The page now ignores answers once the program has stopped, and the test sends one, and excuses only errors that say `stopped`.

**A third reader,** of that change to the test. It demands the same of the page, with one more fault, and no wait changed. It used to silence all that the page gave to `reportError`. It now excuses only `stopped`, though in unhandled rejections too.
