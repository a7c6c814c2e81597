Status: fixed

Found by: a model that tested the clients.

# 2224: A till that was reported lost makes bills that it never sees paid

**How it showed.** After `--replace all`, a web shop went on making bills. Customers paid them, and they stayed `open`.

**Cause.** A lost device may not read the statement, but nothing stopped it from making a bill.

**Fix.** A new bill fails with `lost`. An old one has `stopped`, and no link.

**Cost.** None was seen.

**Test.** The transcript "A till that knows that it was replaced makes no bill that it could never see paid".
