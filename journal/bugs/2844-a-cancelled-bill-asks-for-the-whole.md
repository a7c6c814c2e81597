Status: fixed

Found by: a model that tested the product, as a lead that another model then reproduced.

# 2844: A bill that is cancelled after a part is paid asks for the whole

**How it showed.** Of a bill for 10.00, 4.00 was paid. Once it was cancelled, its `request` and `link` asked for 10.00 again.

**Cause.** They asked for what was `due`, or else for the whole, and nothing is due on a cancelled bill.

**Fix.** They ask for what is left. Its `due` stays 0.

**Cost.** None.

**Tests.** The transcript "A bill that is cancelled after a part is paid asks only for the rest".
