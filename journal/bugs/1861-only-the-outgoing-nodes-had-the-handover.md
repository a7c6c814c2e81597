Status: fixed

Found by: the simulation at 03e5b377, seed 5401054.

# 1861: a recovery waited for ever for a handover whose block only the outgoing nodes had

**How it showed.** Five nodes lost their engines just after signing a handover to seven new nodes. Only a liar had its certificate, and showed that to the steward alone.
Every draft of a recovery then said that the handover was lost, though four honest archives held its block. Nothing was answered wrongly.

**Cause.** The drafter gives such a certificate to frozen nodes that have the block. But it asked only the new committee, and nobody was told to freeze the old.

**Fix.** When the new committee lacks the handover, the drafter asks the nodes that left too, and its refusal says to freeze them in their own epoch. No node changed.

**Test.** `TestLong_ARecoveryBringsThatHandoverToTheNodesThatLeft` in `internal/node`. Without the fix it had no draft after 50 s.
The simulation's operators now follow that advice when they are given it. The seed then took the very same course through the disaster, and came out of it.

**Cost.** One more question to each outgoing node, in that case alone.

**Second reader.** By reading: it only shows a verified certificate to more frozen nodes, and the simulation keeps its faults and its deadline.
