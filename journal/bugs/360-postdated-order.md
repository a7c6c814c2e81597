Status: fixed

Found by: a model, as second reader of the fix of 301.

# 360: A steward signs a postdated order, which later undoes newer ones

**How it showed.** A file claimed to have seen a block of next week. Approving it sent the signature to the nodes, and the inbox refused it, so its signer could not withdraw and took it for dead.
An hour later the stewards set the limit to 50.00. A week later whoever had kept the signature submitted the order, and the limit was 5,000.00.

**Cause.** What an order has seen is signed, but the console does not show it. `order show` warns of a time that has not come, but in a file of several parts it looked only at the one that it took for the newest, and a part with a greater height hid another's time.

**Fix.** The console and the command line propose no order that names a later block than the committee's newest; it fails with `postdated`, and no signature is sent. A file's warning goes by the latest time in any part.
`order sign` has no network, so there it is still a warning.

**Tests.** `TestAPostdatedOrderIsRefusedBeforeANodeSeesItsSignatures`, `TestOnePartOfAListCannotHideThatAnotherIsPostdated`.

**Cost.** One more round of status calls, if the order names a block that the client has not seen.

**Second reader.** With the fix taken out, its test failed for the stated reason. By reading, a clerk's approval, an import without `--propose` and `order submit` do not make this check; the first two only open accounts, and the last sends signatures that the file already has.
