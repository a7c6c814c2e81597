Status: fixed

Found by: a model that reviewed version 4.

# 3203: A memo spoiled the proof against its device

**How it showed.** A cheat sent a memo together with a spend beyond its grant, and both came into one block. The device was barred, but its proof could never be shown, since "the proof holds something that device 3 did not sign".

**Cause.** A proof had all of the device's commands in that block, and its reader takes only syncs and hand-ins.

**Fix.** Nodes leave pledges and memos out of a proof. Passing over them in the reader would not have helped the programs of release 3.

**Test.** `TestAMemoInTheBlockThatBarsItsDeviceDoesNotSpoilTheProof`, in `internal/node`.
