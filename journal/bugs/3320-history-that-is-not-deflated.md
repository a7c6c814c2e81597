Status: fixed

Found by: a model that reviewed the sync on thin lines.

# 3320: History that is not deflated may never cross a thin line

**How it showed.** In simulation, with nodes that deflate nothing, as in release 3.0.0, a device with 600 long lines had not finished its sync and history after 30 minutes at 20 kbit/s. With deflating nodes it finished at the first try.

**Cause.** A page was planned at 40 bytes a line, and came at 240. That was beyond the bound in `mayFlow`, so the answer was taken for a liar's, and three copies shared the line. The device learnt how long a line is only from a whole page, and none was ever whole.

**A fix that failed.** With the bound doubled, the test of [bug 3322](3322-a-silent-lapse-blames-the-committee.md) never ended, in 60 runs of 60. Bytes counted as progress during a question's first lap of the nodes, and a node that is hung up on goes back into that lap, so it need not end. Only a question's first seven calls count now.

**Fix.** If a node announces far more than a step for a page, the device hangs up, raises its estimate of a line, and asks for fewer lines.

**Test.** `TestHistoryThatIsNotDeflatedGetsThroughAThinLine` and `TestAPageThatIsFarTooLongIsGivenUpAtOnceForAShorterOne`, in `client`. `TestAnAnswerThatNoSpellCanCarryIsGivenUp` covers the bound on progress.
