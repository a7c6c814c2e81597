Status: fixed

Found by: the model that tested the operator's tools, at c0794c05.

# 284: After an accepted loss, a draft made once every node was `ready` could be void from the start

**How it showed.** With 40 ms between nodes, 2 of 6 drafts made within 20 s of `ready` were `superseded` when submitted, though nothing had happened since.

**Cause.** The new chain's first block can have the time of the loss, and on an idle ledger the next is a heartbeat away. The ledger voids a draft that names such a block, since a lost history may have had the same one ([345](345-an-offline-draft-and-the-same-recovery.md)).

**Fix.** A file's draft, an import and the console's drafts wait for a block that is later than the loss. If none comes in a minute they fail with `unavailable`, and write nothing. The ledger's rules are as they were.
A direct order and a proposal from the command line were already drafted again by themselves.

**Test.** `TestADraftMadeJustAfterALossIsGoodOrIsNotMade`. The finder's script then had 6 of 6 drafts carried out, of which four had waited.

**Cost.** Such a draft can take a heartbeat, 30 s. If the ledger stops again before its time has moved, only an order to recover, or a draft with no network, can be made.

**Tester.** With the finder's script and 40 ms between real nodes, 3 of 3 drafts made 0 to 5 s after `ready` were carried out. With the wait taken out, the test fails for the file and for both of the console's drafts. The console and `import` were not tried on real nodes.
