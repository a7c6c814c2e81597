Status: limit

Found by: the review of 13a9591.

# 412: A wrong clock lengthens or shortens a grant

**How it showed.** A clock that was set back, or was hours slow, paid past expiry. One that jumped ahead, or was put right, blocked a live grant.

**Cause.** Only the date was read, and each of those gives the same readings as a twin that needs the opposite answer.

**What is fixed.** On Linux and macOS a device also reads the time since boot, which nobody can set and which runs during sleep. Until the next reboot, a grant is timed by that alone.
After one, it is still a floor, as is [every certified time](411-certified-times-ignored.md).
Our first version let the uptime overrule every later step of the date. A machine that booted with a wrong date and then corrected it kept the wrong guess, so the two counts now run side by side.

The code for macOS compiles, but has never been run. If it cannot name the boot or read the clock, it goes by the date as before.
In the wallet, the time for which a page has been open and awake is a floor, after its first ten minutes. Two tabs that take turns count less, and never more.

**What is open.** The time between two boots, and all other time in the wallet, which on a phone is nearly all of it. A page cannot tell a clock that jumps ahead from a sleep. While a machine is off only its date runs, so a month in a drawer with the clock set back reads the same as a night.
A browser's steady clock starts again with each page, and may stop during sleep. With no signal, no rule can tell these apart. No money is at risk, since the escrow backs a late spend too.

**Tests.** `TestWithinOneBootAWrongClockNeitherLengthensNorShortensAGrant`, `TestAClockThatIsSetWhileAnAnswerIsOnItsWayChangesNoGrant`, `TestAClockThatIsWrongAroundARebootAndIsPutRightCostsAGrantNothing` and `TestADeviceOnLinuxOrMacOSReadsTheMachinesUptime` pass, on Linux.
So do `TestAClockThatIsSetBackTakesAwayNoTimeForWhichThePageWasOpen`, `TestAGrantExpiresThoughThePagesClockSlept` and `TestTwoTabsDoNotCountTheSameTimeTwice`, which give the wallet a made-up steady clock. No browser was left open for that long.
`TestAcrossBootsAWrongClockNeitherLengthensNorShortensAGrant` and `TestInABrowserAWrongClockNeitherLengthensNorShortensAGrant` are expected to fail.

**Cost.** The device's fixed record is about 100 bytes longer, and each write a byte or two. A virtual machine that is paused may not count the pause, so its grant ends late until it hears a certified time.
A page that has been open for ten minutes writes the fixed record once, and again whenever another tab has used the device.

**Second reader.** Without the uptime, the tests within one boot failed as stated. `TestTheUptimeSurvivesARestartAndNeverCountsTooMuch` is new: over 150 seeds of reboots, set clocks and receipts, a restart agreed and no grant was counted older than it was. It keeps eight.
A later reader found that macOS and an open page had been given up too soon, and added both.
The test across boots showed no grant that was lengthened, so the stories now include a clock that is set back before it is read.
A third reader took out the page's clock, each run's own id, and each of the two lines that keep it a floor, and a test failed each time.
Others' accounts of macOS agree that its raw clock runs during sleep, and that the boot's id lasts through sleep and hibernation. We still have not run it.

**Read again** by a model that had not seen the argument. It holds between boots and between pages. It does not cover a page's first ten minutes, or systems such as the BSDs, whose time since boot is not read.
Neither was changed: the first would cost a write at every opening to count ten minutes of a grant that lasts for days, and we cannot run the second.

**Standing orders (fixed).** If the clock had jumped ahead since the last sync, a new order started on that clock's day. The next sync now moves a default first day back to the certified date, if that is earlier. After any jump, a typed first day that is true is still refused as past until the device syncs. The story "An order starts today though the clock has jumped a few days ahead" holds this.
