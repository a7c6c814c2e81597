Status: fixed

Found by: a model that tested the operator's tools.

# 2880: A change of committee raised false alarms

**How it showed.** A new node that waited for the stewards' order said `no_quorum`, and fired `QuorumLost`, `QuorumAtRisk` and `PeerDown`, while all the others voted. The retired node fired `NodeBehind` for as long as it ran.

**Cause.** A node judged the committee's health although it had no seat, and no metric said that it had none.

**Fix.** A node that has retired, or has yet to be seated, reports neither a lost quorum nor its peers. It sets `tallyline_outside_committee`, which holds `NodeBehind` back.
An emptied node that has forgotten its seat still raises the alarms, since its `peers.json` shows that it took part.

**Cost.** A node that joined after the founding, and is rebuilt from its key alone, takes itself for a newcomer until a peer tells it of the handover. Until then only the other nodes' alerts report it.

**Test.** `TestLong_OnlyTheCommitteesOwnNodesRaiseItsAlarms`, in `internal/node`, and "a node is behind only while it has a seat", in `deploy/alerts_test.yml`.
