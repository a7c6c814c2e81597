Status: fixed

Found by: a model that tested the operator's tools.

# 2484: A refused backup still replaced the copy's settings

**How it showed.** A node was made afresh around its old key, and the daily backup ran. It said that the copy was left as it was, but the copy's `config.json` no longer named the mirror.

**Cause.** The configuration and the card were written before the two archives were compared.

**Fix.** An earlier copy's settings are replaced only once its archive and its handovers have accepted the node's.

**Cost.** None.

**Test.** `TestOnlyABackupThatIsNotRefusedChangesTheCopysSettings` in `cmd/tallyline-node`.
