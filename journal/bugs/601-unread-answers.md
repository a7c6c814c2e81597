Status: fixed

Found by: the review of 13a9591, in a run of CI on a busy machine.

# 601: the tests of a steward's answers fail on a busy machine

**How it showed.** `TestLong_OneStewardsAnswersCannotFillTwoNodesMemory` peaked at 596 MiB against 583, and `TestLong_OneStewardsAnswersCannotLockAnotherOut` at 613 against 581.

**Cause.** A steward's 32 places for reads were given back when an answer was made, and not when it had been sent. Callers that read slowly, as on a busy machine,
left any number of answers in the node, up to the door's 768 MiB. That this is what happened in the failed run is inferred.

**Fix.** A read keeps its place until the caller has the reply or has gone. The two tests then peaked at 315 and 323 MiB, against 565. At a load of 300 on 32 cores, all four such tests peaked at 310 to 350. Their limits and load are unchanged.

**Tests.** Those two, and `TestWhatIsHeldForAReplyIsReleasedOnlyOnceTheCallerHasItOrHasGone`. Nothing guarded `maxUnsigned`; `TestOnlySoManyAnswersAreKeptWhileTheyWaitForSignatures` now does.

**Cost.** A steward with 32 answers on their way over a slow link is told `busy` until one has arrived.

**Second reader.** With the place given back early, three of the four tests of memory failed, at up to 655 MiB; with the fix they peaked at 278 to 335. The test of `maxUnsigned` failed with that bound taken out.
