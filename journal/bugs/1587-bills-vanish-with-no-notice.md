Status: fixed

Found by: a model, on the command line.

# 1587: Bills vanish with no notice

A device that had made bills, but taken no receipt, lost `sales.db`. It then said that none of its bills was unpaid, and gave no warning.

**Cause.** To save the service two syncs, a new bill did not count as something that the table could lose.

**Fix.** It counts on any device that keeps no events. One that does has always noted that.

**Test.** The transcript "A device that has only made bills says so if it loses them".
