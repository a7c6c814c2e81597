Status: fixed

Found by: a model that renewed a running node's certificate.

# 3009: A renewed certificate for another name replaced the good one

**How it showed.** The files were renewed without the node's name. The node served them, browsers refused it, and its log said nothing.

**Cause.** Only `init` checked the name and the expiry.

**Fix.** A running node makes the same check, against the host that the committee gives for it. It logs a fault, and never replaces a good certificate with a faulty one. After a restart it has only the files, so it serves them and logs the fault, and `status` [shows it](3008-status-misses-dead-web-addresses.md). Refusing to start would have cost the committee a vote as well.

**Test.** `TestARenewalThatBrowsersWouldRefuseDoesNotReplaceAGoodCertificate`.
