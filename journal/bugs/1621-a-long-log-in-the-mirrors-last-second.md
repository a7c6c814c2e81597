Status: fixed

Found by: a model that reviewed the restart, by comparing its test's load with the burst's.

# 1621: A long log that is confirmed in the mirror's last second is lost for good

A device hands over more than 100 spends (500 in the wallet), and all seven disks are lost before the mirror has that block. After the recovery the device is `stranded`, and none of those spends is ever confirmed.
The test of that disaster missed it, since its devices synced after every payment.

**Cause.** A device dropped all but a fixed number of its entries as soon as they were confirmed.

**Fix.** It also keeps each entry until it has an answer that is dated a minute after that entry's confirmation. So it keeps at most two minutes' confirmations more than before.

| Option | Why not |
|---|---|
| A larger fixed number | A batch of wages, or a long time with no signal, passes any number. |
| Keep entries for a grant's lifetime | A shop that pays 20,000 times a day would read some 8 MB at each command, by arithmetic. It would help only where there is no mirror. |

**Test.** `TestADeviceHandsOverAgainAllThatItsLastMinuteConfirmedHoweverMuch`, and the case "with long logs" of `TestLong_TheLedgerComesBackFromOneMirrorAfterAllSevenDisksAreLostUnderLoad`.
