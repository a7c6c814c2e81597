Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1146: A phone that reads the sheet with no signal never asks what it replaces

**How it shows.** The member showed the sheet with no signal, found signal and pressed Start. The phone joined at once, and the lost one stayed in use, and the main device.

**Cause.** The list of devices arrived only as the form was sent, and no ticks counted as the answer "none".

**Fix.** No ticks is an answer only once the list has been shown.

**Test.** `TestLong_APhoneThatReadsTheSheetWithNoSignalStillAsksWhichDeviceItReplaces`.
