Status: fixed

Found by: the stories, in six seeds from 9510001.

# 477: A story stopped when the ledger rightly refused an order to honour

**How it showed.** Six of 1,000 new stories, from seed 9510001, broke `no_crash`: the stewards' order to honour was refused as `not_owed`. They were 9510016, 9510051, 9510178, 9510427, 9510609 and 9510966, and each fails at 30f4fbb too.

**Cause.** The test was wrong. A copy that gives its grant back leaves all of it honoured, and since [395](395-a-smaller-honour-corrects-nothing.md) the ledger refuses a smaller amount. In each of the six, that was the rule that refused.
The story's stewards honour whatever waits, and took any refusal for a crash.

**Fix.** They accept `not_owed`, and only for a device that has been copied. The story still demands at its end all that it demands of a spend that was honoured.

**Test.** `TestAStoryGoesOnIfWhatItWouldHonourIsHonouredAlready`.

**Tests whose demands changed.** `TestEveryPromiseHoldsThroughWholeStories`, as above.

**Cost.** None.

**Second reader.** The ledger is right, since the larger amount stands. With a ledger that refused every order to honour, seven of the usual stories still failed. The two seeds of the new test also pass if the refusal takes back what was honoured, so they show only that the story goes on.
