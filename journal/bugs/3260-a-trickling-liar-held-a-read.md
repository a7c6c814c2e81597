Status: fixed

Found by: a model that reviewed the sync on thin lines.

# 3260: A liar that trickled a long answer held a read

**How it showed.** One liar held a read for 31 s, and two for 93 s, even on a good line. No release had it.

**Cause.** An announced answer was given all the time that the worst line would need.

**Fix.** An answer earns its time as it comes. On 3G, one liar now costs a read 3.2 s in all, and two 5.5 s.

**Test.** `TestALiarGainsLittleByAnnouncingALongAnswer`, in `client`.
