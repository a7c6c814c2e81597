Status: fixed

Found by: the model that tested every promise, at c0794c05.

# 290: One liar kept a receipt unpaid with an old verdict

**How it showed.** A till kept one `Client`, and last spoke to a node that dropped its hand-ins and answered each with the true confirmation of an earlier copy: `gap`, or `no_credit` from before the spend was honoured. Every sync succeeded, and after 30 the 7.00 was still not paid. The command line lost one sync to it.

**Cause.** A hand-in has no nonce, and the client took any confirmation of its bytes. That answer proved itself, so the same node was asked first again, and no honest one heard of the hand-in.

**Fix.** The verdict on a hand-in or an accusation counts only if its block is later than all that the client knew when it sent it. Otherwise the client asks another node. Syncs have nonces, and orders have their own rule.

**Test.** `TestALiarCannotKeepAReceiptUnpaidWithAnOldVerdict`. On real nodes, seed 8740021, both kinds of receipt were then paid by the first sync.

**Cost.** One more call if an honest node answers with a copy that was already on its way. [The protocol](../../docs/protocol.md) asks the same of other clients.

**What failed on the way.** The finder's script begins with a step in which all seven nodes give the old answer, which is beyond the fault model. The sync now goes on asking them, so we stopped that run, and ran the script without that step.

**Tester.** A tester ran the finder's script on seven real nodes at 10c839dc, seed 8740021: both kinds of receipt were paid by the first sync, with a kept client, with new ones and with no liar. Its first step, in which all seven nodes replay, is beyond the fault model; it ended in `unavailable` each time, with no wrong answer, and was left out. With the fix taken out, its test fails on the unpaid receipt. A reading of the nodes' admission found no way for honest nodes to keep giving an old verdict on a hand-in, and so to stall the new rule.
