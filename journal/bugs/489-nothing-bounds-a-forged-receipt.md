Status: open

# 489: Nothing bounds a forged receipt that a till reads and keeps

**How it shows.** Anyone can make a receipt that names an unknown committee and claims the largest grant. From its first few hundred bytes, `LongestReceipt` allowed it 198 TB, which is all that bounds what `receive` reads of a file or of its standard input.
A till kept 2.6 MB of one, and still opened. Its next sync refused it, which [frees the room](487-a-forgerys-stretches-were-kept-for-good.md). We did not run a till out of memory or disk.
It takes a payee who takes in a long text, or a program that does so for it: QR codes hold 64 KB.

**Cause.** Only its grant bounds a receipt's [stretches](475-a-payees-signal-is-not-always-enough.md), and the bound is worked out before the grant is checked. A grant of an unknown committee cannot be checked at all.

**What was tried.** Nothing yet. A fixed bound would refuse an honest receipt whose payer has been charged. A till could check the grant first, and keep a very long receipt that it cannot check without its stretches, until it is shown again after a sync.

**Test.** `TestAStrangerCannotMakeATillReadAndKeepAsMuchAsHeLikes`, expected to fail.
