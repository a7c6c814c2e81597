Status: fixed

Found by: a model, as second reader of the fix of 652.

# 670: A stranger's copies of an answered order fill a slow committee's blocks

**How it showed.** Seven nodes delayed each message to a peer by 250 ms. A stranger sent each of them copies of one long order that had been answered, each with a signature of her own. The slowest sync went from 2.1 s to 8.8 s. With a delay of 100 ms it went from 0.9 s to 1.7 s.

**Cause.** An order that has been answered is admitted whoever signs it, and each signature makes a new command. The line for such orders let through 250 KB a second at each node, nearly six blocks' worth at seven nodes, however few blocks were made.
The fix of [652](652-one-stewards-orders-fill-slow-blocks.md) counted only new orders.

**Fix.** The same bound now holds for the orders that are sent again in one account's name, and for all those of the line together. The line waits for room and does not refuse, so its turns are shared as before.

**Test.** `TestCopiesOfAnAnsweredOrderLeaveRoomForSyncsHoweverSlowTheCommitteeIs`, in `internal/node/admission`: without the fix, more than a block's worth was waiting at one node.
In the first case above the slowest sync now took 2.6 s, in one run.

**Cost.** While long orders are being replayed, the line moves by one for each that is confirmed, so on a slow committee an honest sender waits longer for a lost answer.

**Second reader.** Its test fails without the wait in the line. By reading, the stewards' new orders count towards no sum, and each way that a request ends gives its weight back. With no blocks made, every caller returns.
Each account had a bound of its own, so orders about many accounts still did the harm: [671](671-copies-of-many-accounts-orders-fill-blocks.md). The cost can be a refusal, and not only a wait: [672](672-a-crowd-in-the-line-hides-a-lost-answer.md), whose fix has since replaced the bounds of both.
