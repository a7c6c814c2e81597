Status: fixed

Found by: a model that tested the core.

# 2540: Retired nodes kept their waiting devices

**How it showed.** 36 shops ran `serve`, and the stewards replaced two of four nodes. In two runs, 13 and then 8 shops heard of their next sale 43 s late.

**Cause.** A node that could no longer serve stopped looking for news, but kept its seats until their calls ran out. A device whose f+1 nodes had all retired heard nothing meanwhile.

**Fix.** Whenever a node cannot look for news, it sends away those who wait for it. That also covers a node that is frozen, is catching up, or is building its index. All 36 shops then heard at once.

**Cost.** At a handover, each device that waits for news reads once more.

**Test.** `TestANodeThatRetiresSendsAwayThoseWhoWaitForNews`, in `internal/node`.
