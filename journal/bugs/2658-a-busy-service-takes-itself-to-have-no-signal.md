Status: fixed

Found by: a model that tested the fix of [2426](2426-a-device-that-knows-of-no-other.md), which made it likelier.

# 2658: Two busy services of one account pay requests twice

**How it showed.** 32 callers each gave a request to one service, and after its answer to the other. With one node, 101 of 290 were paid twice.

**Cause.** A node answers only so many of an account's reads in a second. The service asked all its questions at once, and took those that waited three seconds for a lack of signal.

**Fix.** A client's questions take turns. Those that wait give up together, and only if none that is ahead gets an answer.

**Cost.** A service pays requests no faster than it can ask about them one by one, even on an account's only device. The tester's script, which makes 500 such calls to one node, took 34 s on two crowded cores. On a network that hangs, a call that had to queue waits up to nine seconds, or 18 for a link.

**Test.** `TestManyQuestionsAtOnceAreAllAnsweredOrAllGivenUpSoon`.
