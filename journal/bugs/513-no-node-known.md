Status: fixed

Found by: the review of 13a9591.

# 513: An open wallet never learnt of a wholly new committee

**How it showed.** All of its nodes were replaced while it had no signal, and it stayed at "Not answering".

**Cause.** It read the site's handovers once, from the release that it kept.

**Fix.** After a sync that no node answers, it fetches the handovers from the site itself, checks them from the committee that it knows, and syncs again if there are new ones.

**Tests.**

- `TestLong_AWalletThatKnowsNoneOfTheNodesLearnsOfThemFromTheSite`

**Cost.** One small request to the site for each such sync.

**Second reader.** With the fix taken out, its test failed for the stated reason. By reading, only handovers that follow from the known committee are taken, and it cannot loop.
