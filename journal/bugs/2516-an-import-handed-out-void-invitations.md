Status: fixed

Found by: a model that tested the operator's tools.

# 2516: an import handed out invitations that were void

**How it showed.** An import with `--invite` was cut off, or approved by other stewards. Then a steward left, or a loss was accepted. Run again, it exited 0 and wrote invitations that no member could accept. The console's file, and its page for one invitation, had the same fault.

**Cause.** The file was made from the import's secret and the accounts' numbers alone.

**Fix.** Before the file is written, the nodes are asked about one unused invitation of each order, since an order's invitations end together. Those that have ended are left out, their rows get a note, and the command says how many there are. The console's page shows a notice in place of the link. They are not renewed, since whoever left may have seen them.

**Cost.** An import with invitations makes one more read for every 400 members, and two for each member before the first of them who has not joined.

**Tests.** `TestAnImportHandsOutNoInvitationThatHasEnded` in `web/internal/console`.
