Status: open

Found by: a model that reviewed the sync on thin lines.

# 3321: The wallet says "Cooperative busy" on its own slow line

**How it shows.** On 2G it said so for 2 to 8 s in each of four runs, with idle nodes.

**Likely cause.** A slow handshake is `Connecting`, which the wallet shows as busy.

**Test.** None yet. `BenchmarkThinLines/2G`, in `web`, logs it.
