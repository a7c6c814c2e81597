Status: fixed

Found by: a model that reviewed the sync on thin lines.

# 3321: The wallet says "Cooperative busy" on its own slow line

**How it showed.** On 2G it said so for 2 to 8 s in each of four runs, with idle nodes.

**Cause.** A slow handshake is the trouble `Connecting`, which the wallet showed as busy. Until a node has spoken, a device cannot tell a crowd from its own line.

**Fix.** The wallet says "Connecting…". It says "Cooperative busy" only when more than f nodes have said so.

**Test.** `TestLong_AWalletSaysWhyItCannotSyncAndSavesASettingAllTheSame`, in `web`. `TestASlowHandshakeIsNotTakenForACrowd`, in `client`, first demanded that a slow handshake never be `Connecting`. No device can know that, so the test now allows only `Connecting` and `SlowLine`, which blame no node.
