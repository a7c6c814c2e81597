Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1203: An expired web certificate stopped every wallet without a word

**How it showed.** If renewal failed, the node served the expired certificate, logged nothing and said `ready`. A failed first validation hid its cause, and was tried every minute, past the authority's five an hour. `init` took an IP address for `--acme`, and files that it could not read.

**Cause.** `autocert` renews in the background and drops its errors. It reports a failed challenge as "no viable challenge type found", and tries again whenever anybody connects.

**Fix.** `internal/node/webcert` drives the `acme` package itself, in one loop that logs the authority's words and waits 15 minutes between validations, across restarts too. It reads the files that `autocert` wrote. Wrapping `autocert` was weighed, but the cause could be had only by reading its HTTP traffic. The health report, `status`, two metrics and two alerts show the expiry.

**Tests.** Those of `internal/node/webcert`, against a mock authority on loopback. No real authority has been tried.
