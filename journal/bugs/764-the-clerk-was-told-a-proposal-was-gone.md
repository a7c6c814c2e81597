Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 764: in a shared browser the clerk was told that a waiting proposal was gone

**How it showed.** A steward proposed an invitation. The clerk signed in, in the same browser, and saw it as "No longer in the inbox", with a button to remove it. After that the account was opened, and nobody could make its invitation. It showed in two runs of two.

**Cause.** The clerk is given an empty inbox, and the console took that to mean that the proposal had left it.

**Fix.** To a key that may not see the inbox, such an order is *Sent to the stewards*. Only its drafter is offered to remove it, with the warning about invitations.

**Tests.** `TestTheClerkIsNotToldThatAProposalWhichItCannotSeeIsGone`.

**Cost.** None.

**Tester.** In Chromium, on seven real nodes, the clerk now sees a steward's waiting proposal as *Sent to the stewards*, with no button, and its drafter gets the invitation. Its test fails without the fix, for the stated reason.
The clerk could still erase the invitations, unwarned, if the answer to the proposal was lost (bug 773) or after an accepted loss (bug 767). So "only its drafter is offered to remove it" held only for a proposal that had been answered.
