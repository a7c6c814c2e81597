Status: fixed

Found by: the model that tested the wallet and the console, at a0af2978.

# 761: After an accepted loss, the wallet showed a lost member's name on another member's account

**How it showed.** Ana's account was lost in an accepted loss, and Zed got its number. A wallet that she had once paid was up to date, yet it called that number "Ana Baker",
checked by the cooperative, even on Zed's own request. Zed got the money.

**Cause.** The history kept names by account number for ever. The member's nicknames, and the card on a request that Ana had printed, outlasted the loss too.

**Fix.** A name's key now counts the losses accepted before it was learnt, so all earlier names end at the moment when the device hears of a loss, with no step to cut off.
A card from before a loss attests nothing. A nickname from before it is kept, but shown only once the number's attested name is the same as it was.

That was not enough: a card's epoch is not signed, and a recovery keeps the nodes' keys, so Zed could have redated Ana's card. Nodes now sign the number of accepted losses with a name.

**Tests.** `TestALostMembersNameIsNotShownOnTheAccountThatGetsTheirNumber`, `TestACardFromBeforeALossCannotBePassedOffAsALaterOne`.

**Cost.** After a loss, names come back with the statement, or with a new request or receipt. Printed codes show no name until they are printed again.
A nickname for an account whose name the wallet never knew must be given again. The wallet's notebook has one more field.
What nodes sign for a name changes, but only on a ledger that has accepted a loss.

**Tester.** A second tester reran the case on seven real nodes, with the wallet in Chromium, in English and Spanish, and with the command line after two losses in a row. Once a device had heard of the loss, even from a receipt alone, the lost member's name, nickname and printed card named nobody, and a sync brought the others' back. Both tests fail with the fix taken out; a redated card was tried only by its test. Two wrong names remain (798): until it syncs, a till lists the lost member's payment under the newcomer's name, and a wallet that has not heard of the loss still shows the old name, as checked, on the newcomer's own request. Both have since been fixed.
