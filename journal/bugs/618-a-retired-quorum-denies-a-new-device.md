Status: fixed

Found by: a model, as second reader of the fix of 616.

# 618: Nodes that have missed a handover can have a real receipt refused

**How it showed.** In a test of the client, a till has missed a handover, and keeps as pending a receipt from a device that was enrolled after it. The till is retired while it can reach only five of the old nodes, none of which tells it of the handover.
All five say `unknown_device`. The till gives the receipt up, and says that it was forged. The payee is then paid only if the payer syncs. It was not tried with running nodes.

By reading, it takes two liars, and three honest nodes that lack the handover's certificate, as one that signed and was then cut off may. The new committee must have other nodes, to go on without those three.
The receipt must also lack the handover: it is shown at another till than the one that asked, or the handover is over a grant's lifetime old.

**Cause.** A quorum's refusal is believed because a quorum has signed the enrolment. But that may be a later committee's quorum, and a refusal does not prove that its committee is in office.
`Retire` settles receipts before it has had anything confirmed. By reading, a sync is safe, unless it fails at once for a reason of the device's own, and so goes on to settle.

**Fix.** When a quorum denies the device of a receipt or a rival, the payee has a report of its own confirmed, with a fresh nonce, and hands the receipt in again. Only that second denial counts.
A committee that has handed over can confirm nothing new, and a quorum that has signed the report has every earlier enrolment. Any verdict on the report will do, so a lost device still gives up a forgery.
If the report is not confirmed, the receipt stays, and the call says `unavailable`. The rule is in `settling.submit`, so it holds for a sync, a fetch and a retirement alike.

**Tests.** `TestNodesThatHaveMissedAHandoverCannotHaveARealReceiptRefused` fails without the fix. `TestAForgedReceiptIsGivenUpByADeviceThatIsRetiredOrLost` guards the other side.

**Test whose setting changed.** In the first, the five old nodes were a ledger of their own, which went on confirming commands after the handover. That takes more than two liars: of three honest nodes,
one at least has signed the handover, and signs no later block. No client could tell such nodes from a committee in office that denies a forgery. They now refuse what they refused before, and confirm nothing.
The test also demands now that `Retire` says `unavailable`, and that the receipt is paid once the new committee is in reach.

**Cost.** A sync that meets forged receipts sends one more report (two, if it also has a forged rival), and sends again the hand-ins that were denied before it. No format changed.

The fix took `TestAForgedReceiptsStretchesAreNeitherSentNorKept` to 33 calls, past its bound of 30. So a receipt whose grant is plainly forged now goes after the report, and only once, which takes 28.

**Second reader.** Without the fix the first test failed, in its new setting too, and the argument for that setting holds. A till that was suspended, paused, lost, forked, barred or an old copy still gave up a forgery (`TestATillInAnyTroubleStillGivesUpAForgery`). That was not tried with running nodes.

**Second reader**, of sending the report first. Without that, the test of the forged receipt's stretches failed with 33 calls. A real receipt that looks forged was kept, and later paid, when the report was refused or put off (`TestAReportThatIsRefusedCostsNoRealReceipt`).
By reading, a report that is refused is tried once more for each such hand-in, and one that is put off holds the hand-in until the call's own time is up.
