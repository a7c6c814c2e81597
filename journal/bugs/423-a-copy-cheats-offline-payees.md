Status: limit

Found by: the review of 13a9591.

# 423: A copied or tampered device cheats a payee who has no signal

**How it shows.** Two copies of a device each pay their whole grant to a different till. Both tills call the receipt good, and only one is paid.
The two may be a lost phone and its successor ([390](390-an-old-payment-under-a-later-grant.md)). If the lost one never syncs, the proof is lost with it.

**Why no fix is possible.** Take two worlds. In one, an honest device pays its grant to till B. In the other, a copy does so, after its original has paid till A. The copy has the same bytes as the honest device, so B is shown the same receipt in both,
and with no signal B sees nothing else. So B must say the same in both. If it calls the receipt good, it can be cheated. If it does not, no payment works offline, which is the purpose of the system.

Each way out changes the premise. Hardware that cannot be copied is not there for a web app or a folder. A grant for one named payee would keep a member from paying whom they like.
A deposit cannot cover a loss that grows with the number of tills.

**What bounds it.** The ledger pays no more than the grant, and bars the device once both receipts are handed in. A till bounds its own loss to one account ([406](406-one-till-shown-twenty-limits.md)), and its terms can lower that. The stewards can make the payee good.

**Test.** `TestACopyCannotCheatASecondPayeeWhoHasNoSignal`, which is expected to fail.

**Second reader.** The argument holds, even for a till that sets a fresh challenge, since a copy answers it as its original would.

**Paying the second till** from the cheat's account, with no order, is outside that argument. It [was tried](1300-a-power-cut-on-an-iphone.md), and had the member of a restored backup pay twice. The stewards can do it with `cooperative make-good --from`, and the till then counts the sale as paid.

**Read again** by a model that had not seen the argument. It holds for a till that has had no signal since the fork was proved, and one that has is told of the bar. The reader found no further part to fix.
