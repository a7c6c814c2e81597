Status: fixed

Found by: the model that attacked the fixes of 794 to 799 and 802, at bd2053e6.

# 818: Three small faults on a device that an accepted loss had dropped

**How it showed.**

1. A dropped wallet that was not its account's oldest device said that a typed payment may have been counted already, and not that it may go to another member.
2. A device that retired while dropped, and was then added again, set aside 100.00 that it could not pay.
3. `device retire` said "Its place is free" of a dropped device whose key had been added again elsewhere.

**Cause.** The wallet put `wrong_till` over any other doubt. A retired device gave a grant back only if the ledger said that it was lost. `device retire` had one sentence for every device.

**Fix.** The wallet keeps `stranded`. A retired device gives back any grant in the sync that wins it; it still asks, since only a grant gets its lost payments confirmed.
Of a dropped device, `device retire` says that nothing was freed, and to report it lost wherever its key was added again.

**Tests.** `TestADroppedWalletThatIsNotTheOldestSaysThatItIsStranded`, `TestADeviceThatRetiredWhileDroppedSetsNothingAsideOnceItIsAddedAgain`, `TestRetiringADroppedDeviceClaimsToFreeNoPlace`.

**Cost.** Each sync of such a retired device takes one more exchange, and it keeps its place until it is retired again.

**Tester.** At 30191e66 the finder's scripts showed all three mended, on the command line and in Chromium, and each test failed for its stated reason with its fix taken out. A device that retired while dropped and was added again had its payment confirmed and nothing set aside, though until it was retired again `balance` said that its key could still draw the 100.00 that it gave back. No claim on the page was found untrue.
