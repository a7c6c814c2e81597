Status: open

Found by: a model that reviewed the sync on thin lines.

# 3320: History that is not deflated may never cross a thin line

**How it shows.** In simulation, with nodes that deflate nothing, as in release 3.0.0, a device with 600 long lines had not finished its sync and history after 30 minutes at 20 kbit/s. With deflating nodes it finished at the first try.

**Likely cause.** The answer outgrows the bound in `mayFlow`, so copies share the line. Doubling the bound mended the steady lines, but not all with silent cuts.

**Test.** None yet.
