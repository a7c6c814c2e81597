Status: fixed

Found by: a model that compared `--preview` with paying, in twelve states of an account.

# 2515: a preview passed a batch that the cap refused

**How it showed.** A device with a cap of 800.00 had paid 700.00 that day. `--preview --fetch` passed a batch of 250.00, and paying it failed with `over_grant`.

**Cause.** A preview takes no credit, so it judges from the account what a fetch would get. It compared the total with the whole cap, since no answer says how much of a cap is left.

**Fix.** For a capped device, the preview adds up that device's payments in the last day of the statement, as the ledger does, and those that it has not handed over.

**Cost.** Such a preview reads up to 28 hours of the statement.

**Tests.** `TestAPreviewCountsWhatACappedDeviceHasPaidThatDay` in `e2e`.
