Status: fixed

Found by: a second reading of the fixes of 871 and 901.

# 932: New stewards believe what their own copy got before they took office

**How it showed.** In tests of the ledger and the client, a copy was put in a block while its signatures fell short, and got a single key's result. After a handover they met the threshold, and a liar replayed that confirmation.
The stewards believed a success where their copy got `superseded`. If the draft named the handover, they believed a refusal, and the order then took effect.

**Cause.** The fixes of [820](820-a-recall-from-before-the-stewards-took-office.md), [870](870-new-stewards-take-a-members-success-for-their-own.md) and [901](901-three-nodes-hide-a-handover.md) covered recalls, and not a confirmation of the very bytes.

**Fix.** Such a confirmation is not believed once a later epoch is known in which the signatures are enough, and the client asks 2f+1 nodes for one before it believes such a success.
A draft that names the handover is covered by the rule of [934](934-a-postdated-order-whose-signers-take-office.md), which replaced a narrower one in the ledger.

**Tests.** `TestNewStewardsDoNotBelieveWhatTheirOwnCopyGotBeforeTheyTookOffice`, in `internal/ledger`; `TestAnOldConfirmationOfTheSameBytesDoesNotMisleadNewStewards`, in `client`. All failed before.

**Cost.** A single key that submits a kept `replace_recovery`, as the command line does for a member, or a kept `accept_invitation` or `set_levy`, also needs the status of five nodes. With fewer in reach it hears `unavailable`, though the order has taken effect. No format changes.

**Second reader.** Each test fails with its half of the fix taken out, and so does `TestAnAnswerThatMayNotHoldIsNotBelieved` for the client in `checks/protocol`.
A member who reached two nodes of four was told to keep the new key and to run the command again. The key worked, and the command finished once the others were in reach (`TestLong_AMemberWhoReachesFewNodesKeepsTheNewRecoveryKeyAndCanFinish`). By reading, the wallet submits no kept order, and so never waits for this.
