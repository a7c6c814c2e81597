Status: fixed

Found by: a model that tested the core.

# 2651: An order that is added with a clock far ahead does not start

**How it showed.** After a reboot with the clock 400 days ahead, `standing add` with no `--first` started the order in the next year. It printed that date, and said no more.

**Cause.** The device cannot tell such a clock from a long time with no signal, and took its word for today.

**Fix.** If by its clock it has had no sync for longer than a grant lasts, the device asks for a sync or a `--first`. The wallet offers the day that the device would choose, which goes by the committee's clock, and offers none where the device would ask. At first it still offered the page's date.
A smaller jump of a clock since the last sync cannot be told from the time passing, which is open as [412](412-wrong-clocks.md).

**Cost.** A script that adds an order on a device that has long been away must sync first, or give `--first`. In such a wallet, the member must pick the day.

**Tests.** The transcript "A device whose clock may be far ahead does not guess an order's first day", `TestADeviceWhoseClockIsFarAheadGivesTheTrueDateOrNone` and `TestLong_AWalletWhoseClockIsFarAheadDoesNotOfferToStartAnOrderThen`.
