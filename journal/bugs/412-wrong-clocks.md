Status: open

# 412: A wrong clock lengthens or shortens a grant

**How it showed.** A clock that was set back, or was hours slow, paid past expiry. One that jumped ahead, or was put right, blocked a live grant.

**Cause.** Only the date was read, and each of those gives the same readings as a twin that needs the opposite answer.

**What is fixed.** On Linux a device also reads the time since boot, which nobody can set and which runs during sleep. Until the next reboot, a grant is timed by that alone.
After one, it is still a floor, as is [every certified time](411-certified-times-ignored.md).
Our first version let the uptime overrule every later step of the date. A machine that booted with a wrong date and then corrected it kept the wrong guess, so the two counts now run side by side.

**What is open.** The time between two boots, and the wallet and macOS at any time. While a machine is off only its date runs, so a month in a drawer with the clock set back reads the same as a night.
A browser's steady clock starts again with each page, and may stop during sleep. With no signal, no rule can tell these apart. No money is at risk, since the escrow backs a late spend too.

**Tests.** `TestWithinOneBootAWrongClockNeitherLengthensNorShortensAGrant`, `TestAClockThatIsSetWhileAnAnswerIsOnItsWayChangesNoGrant`, `TestAClockThatIsWrongAroundARebootAndIsPutRightCostsAGrantNothing` and `TestADeviceOnLinuxReadsTheMachinesUptime` pass.
`TestAcrossBootsAWrongClockNeitherLengthensNorShortensAGrant` and `TestInABrowserAWrongClockNeitherLengthensNorShortensAGrant` are expected to fail.

**Cost.** The device's fixed record is about 100 bytes longer, and each write a byte or two. A virtual machine that is paused may not count the pause, so its grant ends late until it hears a certified time.

**Second reader.** Without the uptime, the tests within one boot failed as stated. `TestTheUptimeSurvivesARestartAndNeverCountsTooMuch` is new: over 150 seeds of reboots, set clocks and receipts, a restart agreed and no grant was counted older than it was. It keeps eight.
