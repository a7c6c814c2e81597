Status: fixed

Found by: a model that [scaled the federation's end down to one machine](../payees-on-one-machine.md).

# 2004: Payees rested while the nodes stood idle

This page is about one cause of unsettled receipts. The whole federation has not been run again, and its failure stays open as [1500](1500-a-crowd-kept-its-own-overload-going.md).

**How it showed.** With 30,000 payees and a committee on one core, 12 to 15% of receipts were open after two minutes. The nodes had been nearly idle from 80 s to 110 s.

**Cause.** A payee gave a handshake 10 s. After f+1 had timed out, it rested for about as long as its calls had been failing. The payees of a rush fail together, so they were all away when the nodes had room again.

**Fix.** For the first two minutes of a jam, a payee's calls begin 10 to 25 s apart, at random, and it spends that time in a node's queue. After that they begin 54 to 90 s apart.
With 20,000 and 24,000 payees whose refills were on time, three runs of five broke `receipts_settle` before, and none of four after. The 30,000 were not run again.

**Cost.** A payee whose calls time out makes about eight in those two minutes, where it made five or six, by arithmetic. They compete with refills for the listen queue, and we could not measure by how much. No format changed, and older devices rest as before.

**Test.** `TestPayeesWhoJamTheDoorsAfterARushAllReadWithinTwoMinutes`, in `client`.
