Status: fixed

Found by: a model that tested the core.

# 2651: An order that is added with a clock far ahead does not start

**How it showed.** After a reboot with the clock 400 days ahead, `standing add` with no `--first` started the order in the next year. It printed that date, and said no more.

**Cause.** The device cannot tell such a clock from a long time with no signal, and took its word for today.

**Fix.** If by its clock it has had no sync for longer than a grant lasts, the device asks for a sync or a `--first`. A smaller error in a clock cannot be told from the time passing, which is [412](412-wrong-clocks.md).

**Cost.** A script that adds an order on a device that has long been away must sync first, or give `--first`.

**Tests.** The transcript "A device whose clock may be far ahead does not guess an order's first day".
