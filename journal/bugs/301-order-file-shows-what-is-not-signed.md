Status: fixed

Found by: the review of 13a9591.

# 301: One steward gets another to sign any order

**How it showed.** A steward added a committee to the file of a pay-out of 5,000.00, with a terminal's control codes in a node's address. `order sign` cleared the screen,
and its signer read "set the limit … to 50.00".

**Cause.** An order's file is JSON, which can hold fields that its kind does not use. Those are neither signed nor checked, and the command printed them.

**Fix.** A file is encoded and decoded as a node would, and only that is kept. What is printed comes from the kind's own row in the table of orders: see [318](318-console-hides-what-is-signed.md).

**Tests.** `TestAnOrdersFileShowsOnlyWhatIsSigned`, `TestASignerIsShownEveryFieldThatIsSignedAndNoOther`.

**Cost.** None that we know of. A file that is signed again loses its unsigned fields.

**Second reader.** With the fix taken out, the file's test failed as stated. An order's `seen`, which came later, was signed and not always shown: [360](360-postdated-order.md).
