Status: fixed

Found by: a model, as second reader of the fix of 305.

# 384: A second, equal write-off is called done, and a corrected one leaves the mistake good

**How it showed.** With no `--ref`, a write-off was named by its amount. So a second of the same size was `repeated` and did nothing, even years later, and the console had no way to give it. And a correction had another name than the mistake, so both could be carried out.

**Cause.** Only the steward can tell one write-off from the next, as with the pay-outs of [305](305-doubled-or-unpaid.md).

**Fix.** Any amount but 0 needs a reference, on the command line and in the console.

**Tests.** `TestAWriteOffNeedsAReferenceOfItsOwn`, seen to fail first. `TestDuesPayForALeaversDebtAndForACheatedPayee`, `TestAStewardSetsDuesSpendsThemAndClosesAnAccount` and `checks/commands` now give one.

**Cost.** Scripts must give `--ref`.

**Second reader.** With the amount as the name again, its test failed: a write-off with no reference was accepted. The tests that now give a reference demand the same amounts and refusals as before.
