Status: fixed

Found by: the model that attacked the fixes of 841 to 846.

# 847: `order approve` of a part-done import missed a namesake, or reported 400 false ones

**How it showed.** The first 400 members of 500 were opened, and the rest were voided or expired, drafted again and proposed. One of the last 100 then got an account. `order approve` said nothing, and that member had two.
If the import was proposed without being run first, `order approve` warned of the import's own 400 accounts instead.

**Cause.** `Proposal.Namesakes` checked nothing if the inbox showed any account as opened, and otherwise checked every order. The inbox knows of a redrafted order's accounts only if somebody has sent it.

**Fix.** It uses `Orders.NamesakesLeft`, the rule of bug 805, which asks the ledger which orders are done. The console's review calls the same function.

**Tests.** `TestLong_ApprovingAPartDoneImportFindsANamesakeInWhatIsLeft` and `TestLong_ApprovingAPartDoneImportPassesOverItsOwnAccounts`.

**Cost.** Approving an import, or looking at it in the console, sends one expired order, which can do nothing, for each of its orders whose names all have accounts.

**Tester.** On four real nodes, `order approve` of a part-done import opened exactly what was left when one of the opened accounts had been closed or had gained a namesake, when the command was run 24 times with a kill at a later moment each time, and after two nodes had been down. It refused, with the right count, when the second order was the done one, when one member was left, and when all that were left had accounts; in Chromium, the console's review named the one namesake and none of the import's own 400. With only this fix taken out, both tests fail for their stated reasons. Nothing on this page was found untrue.
