Status: fixed

Found by: the outside check `held_appointment`.

# 1586: An unanswered appointment is called void, and then takes effect

`bookkeeper appoint` timed out. Run again, it said that the key was withdrawn or never came into use. The first order then arrived, and that key read the account.

**Cause.** The command kept the key but not its order, so a second run could only ask whether the key worked yet.

**Fix.** It keeps the order beside the key and submits it again, as the commands for recovery keys do.

**Test.** `TestLong_AnAppointmentThatGotNoAnswerIsFinishedByRunningItAgain`.
