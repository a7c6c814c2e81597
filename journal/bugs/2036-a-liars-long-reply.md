Status: fixed

Found by: a model that read the known issues. No phone was seen to crash.

# 2036: a liar's reply of 16 MiB took several times that in memory

**How it showed.** Reading one frame of that size took 36 MB. A refusal or a report of health was then copied again, with no proof that it was honest.

**Cause.** Every kind of frame could be as long as the whole reply, and its buffer grew by steps.

**Fix.** Only a result or a handover may pass 64 KiB, and a long one is read into one buffer. Frames of unknown kinds are skipped without being kept.
By reading, an answer's body is decoded only once its signatures are checked. A liar can still make a device hold about 19 MB for each call.

**Tests.** `TestALiarsLongReplyIsReadOnlyWhereAnHonestOneCanBeLong` and `TestALongResultTakesLittleMoreMemoryThanItsSize`, in `client/wire`.

**Cost.** None.
