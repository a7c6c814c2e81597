Status: fixed

Found by: a model that tested the clients.

# 2849: After `maybe_saved`, the service calls a new receipt a replay

**How it showed.** An fsync failed while `serve` took a receipt for a named bill. The call got `maybe_saved`, and the same call again got `already_received`.

**Cause.** A turn that fails runs its job again. The second run stopped at the bill, and left the first run's verdict, which was then noted as sent.

**Fix.** Each run starts with no verdict.

**Cost.** None.

**Tests.** `TestAReceiptThatMayBeSavedGetsItsVerdictWhenTheCallIsMadeAgain`.
