Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1149: The scanner does not notice that the camera has stopped

**How it shows.** After a call or another app had taken the camera, the scanner went on reading its last picture.

**Cause.** Nothing looked at the track's state.

**Fix.** The scanner opens the camera again once the track has ended, or has been muted or paused for a while. If that fails, it says so and offers a button. The till's tones now also ask for the audio session `playback`, without which an iPhone's mute switch is said to silence them. No iPhone has been tried.

**Test.** `TestLong_ACameraThatStopsIsStartedAgainOrSaidToHaveStopped`.
