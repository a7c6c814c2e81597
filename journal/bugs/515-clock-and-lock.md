Status: fixed

Found by: the review of 13a9591, by reading.

# 515: Setting the clock back avoided the automatic lock

**How it showed.** It was found by reading.

**Cause.** Time out of view was measured by the date alone.

**Fix.** It is measured by the page's own ticks, which cannot be set. Those may stop while the phone sleeps, so the wallet also locks if they and the date disagree by more than two seconds.

**Tests.**

- `TestLong_SettingTheClockBackDoesNotKeepAWalletFromLocking`

**Cost.** On a phone whose ticks stop in sleep, the wallet locks after any sleep. There, a thief would have to set the date to within two seconds of the time that the phone has been awake. No phone has been tried.

**Second reader.** With the date alone deciding, the test failed for the stated reason. A tab that Chromium froze for five seconds came back unlocked with its payment still on the screen (`TestLong_AShortVisitToAnotherAppLocksNothing`).
