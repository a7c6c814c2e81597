Status: fixed

Found by: a model that reviewed the sync on thin lines.

# 3322: A silent lapse of signal can end a command, which blames the committee

**How it showed.** At 200 kbit/s, with 4 s of signal in every 10 and no reset, `surrender` with 3,000 payments ended after 55 s with "the committee did not answer in time". A second try finished. `statement` can fail in the same way.

**Causes.** A transfer that had stopped was sent again at the same length, and the step was halved only at the fourth copy. A handshake that had waited for signal started the estimate of the line afresh, and so did the quick one after it. Dead calls kept their places for 16 s.
A node whose call a lapse had ended stayed last in line even once it had answered, so each page opened a new connection. And any time-out with no other explanation was put down to the committee.

**Fix.** [The journal](../thin-lines.md#silent-lapses) has each change, and what still ends a command. A time-out names the committee only if a node has refused, or more than f have the question and are overdue.

**Test.** `TestHistoryGetsThroughALineThatDropsWithoutAWord`, and those in `client/lapse_test.go`.
