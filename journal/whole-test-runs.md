# What the whole test run caught

Each change to the sync was tested in its own packages, on a branch. `.ci/run` takes 40 minutes and stops at its first failing stage, so it ran only on merges.
While one visit and parcels were built, five of its runs failed or were stopped for these reasons, and another was stopped to merge fixes. We did not keep their logs.

- A checker failed its self-test.
- A new browser test had a race.
- The test of frozen constants failed.
- A link was dead.
- Two planted bugs' patches no longer applied.
- A story's order of calls depended on a query's random salt.
- Open bug 3754 had no line in the README.
- `web/pay_test.go` counted the new link to parcels as a receipt.

Then a commit that had passed failed on another machine, in the test of random damage to WebKit's store. That was [bug 3900](bugs/3900-webkits-two-pages.md).

The next run, beside the simulation, failed one browser test, which was [bug 4020](bugs/4020-a-search-stopped-early-on-a-poor-line.md).

Most of these tests lie outside the packages that had changed, which is why the branches had passed. So run `go test ./e2e ./lab/planted` and the long tests of `web` before a merge.
