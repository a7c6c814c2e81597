Status: fixed

Found by: a model that reviewed the sync on thin lines.

# 3261: Short spells of signal ended a backlog

**How it showed.** With 3 s of signal in every 10, handing over 3,000 payments ended with "the committee did not answer in time".

**Fix.** On a line that drops, rests and steps are shorter, and a dead upload is hung up on. One command now takes 81 s. [Silent lapses](3322-a-silent-lapse-blames-the-committee.md) could still end it.

**Test.** `TestABacklogGetsThroughALineThatDropsWithoutAWord`, in `client`, covers the dead uploads.
