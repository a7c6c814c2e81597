Status: fixed

Found by: a trial of the real programs at ded9d1a5.

# 1204: The image hid stack traces, a release had dead links, and there was no way to install

**How it showed.** A node in the container image printed `panic:` and no trace. 149 of the 290 links in a release led nowhere. `go install` gave a node with no wallet.

**Cause.** Go treats a program whose file has a capability as set-uid. The archive has the manual, but not the source or the journal that it links to. `go install` cannot run `go generate`.

**Fix.** A copy of `setpriv` has the capability, and passes it on as an ambient one. Links to what is not shipped become words. `make install` is the way to install.

**Tests.** `TestInstalledProgramsStartACommitteeWithItsWallet` in `e2e`, and `TestEveryLinkInAReleaseLeadsToAFileInIt`. The image has still not been built: its two commands were tried by hand, as `nobody`, with a small Go program, which bound port 443 and printed its trace.
