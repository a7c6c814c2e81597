Status: fixed

Found by: a model, in [the check under a shortage of room](../checking-the-room.md). No release had it.

# 3920: A stall with three receipts was told that there was room, and was then put off

**How it showed.** In a crowd, a node offered to take a stall's two or three hand-ins, passed over all of them, and told the stall to stay away for up to 14 s. The documents promise that such a device is not put off. Nothing was lost.

**Cause.** The offer earned credit beyond the window, but the credit belongs to nobody. The hand-ins that were already in line used it at once, and the stall's own then waited their half second behind the rest.

**Fix.** If a query brings three hand-ins or fewer, each that has waited in vain goes in beyond the window. That counts against the account's allowance for room, and stops at the largest window, as the credit does.

**Not measured.** We did not run a large rush again. The fix acts only where the device would have had to come back, which is reckoned to cost as much as three hand-ins.

**Tests.** `TestAFewHandInsGetIntoAFullRoom` in `internal/node/pipeline`, `TestWhatIsSqueezedInIsBoundedForEachAccountAndForAll` in `internal/node/admission`, and the outside check `few_are_let_in`.
