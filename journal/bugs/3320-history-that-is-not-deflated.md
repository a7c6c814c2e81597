Status: open

Found by: a model that reviewed the sync on thin lines.

# 3320: History that is not deflated may never cross a thin line

**How it shows.** In simulation, with nodes that deflate nothing, as in release 3.0.0, a device with 600 long lines had not finished its sync and history after 30 minutes at 20 kbit/s. With deflating nodes it finished at the first try.

**Likely cause.** The answer outgrows the bound in `mayFlow`, so copies share the line. Doubling the bound mended the steady lines, but not all with silent cuts.

**A fix that failed.** With the bound doubled, the test of [bug 3322](3322-a-silent-lapse-blames-the-committee.md) never ended, in 60 runs of 60. With the bound as it is, it ended in all 60. The likely reason is that a page's bytes count as progress, and so renew the command's patience, although no page is ever whole. An answer that is just within today's bound may do the same.

**Test.** `TestHistoryThatIsNotDeflatedGetsThroughAThinLine`, in `client`, is expected to fail.
