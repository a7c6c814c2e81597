Status: fixed

Found by: the model that tested the clients, as a lead.

# 844: the bill of a standing request named no till

**How it showed.** A Go program paid `ReadRequest(...).Bill` of a request that an account's second till had printed. The receipt was good at the first till instead.

**Cause.** Each caller had to put the till into the reference. The command line and the wallet did, but the guide to the packages did not say so.

**Fix.** `ReadRequest` puts the note and the till into the bill's reference.

**Tests.** `TestTheBillOfAStandingRequestIsGoodAtTheTillThatPrintedIt`.

**Cost.** A caller must tell a single request by `Single`, and not by its having a reference.
The command line counts the reference in what makes two commands the same. So a `pay` of a standing request that an earlier build saved and did not print is not known for a repeat.

**Tester.** On seven real nodes, a Go program paid a second till's standing request as it was read: with no note, a plain one, one that was too long, and one that named the first till. Each receipt was good at the second till and pending at the first, as were the command line's, with and without `--ref`. With the fix taken out, the test fails because the receipt is good at the other till.
