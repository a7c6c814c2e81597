Status: fixed

Found by: a tester, at e5629717.

# 4242: A half-done renewal of the web certificate kept a node from starting

**How it showed.** A renewal replaced the certificate and not its key. The running node reported nothing but one line of its log each hour. After its next crash it exited with `bad_config` for ever, and so did not vote. A node that was restored on a new machine did the same.

**Cause.** `webcert.Open` failed on files that it could not read. The same mistake was in the ports: a node exited if another program had taken its port for browsers or for proxies.

**Fix.** Nothing that only browsers need stops a node. It starts with no certificate, and reads the files again every 10 s. It tries such a port again every 5 s. Faulty files make the certificate `overdue` at once, with `bad_files`, so `status` and the alert show them before a restart does. `init` still refuses them.

**Tests.** `TestLong_NothingThatOnlyBrowsersNeedKeepsANodeFromVoting`, in `internal/node`, and `TestFaultyFilesAtTheStartAreReportedAndReadAgain`, in `internal/node/webcert`. One case of `TestAMuddledConfigurationIsRefused` demanded the bug, and is gone; the same files are still refused there by `Check`.
