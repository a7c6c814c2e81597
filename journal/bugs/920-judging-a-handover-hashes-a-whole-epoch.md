Status: fixed

Found by: a model, as second reader of the fix of 861.

# 920: To judge one certificate a node could hash a whole epoch

**How it showed.** In a test of one archive with 65,537 blocks and no certificate, comparing the last block's outcome went through every block. It was not tried with running nodes.
From reading: a node that is wiped after an accepted loss fetches the earlier epochs backwards from their handovers, and keeps no certificate in between. It would have hashed all of them several times at every start.
Where a stretch had no certificates for another reason, such as damage, anybody with a true certificate could have had it hashed again and again.

**Cause.** The fix of [861](861-a-lost-certificate-with-the-same-block.md) worked a link out from the kept certificate before the block, however far back that was.

**Fix.** A certificate that is kept for that very height, as a handover's is, is compared directly. Otherwise the node reads no more than one reply to a peer can hold: 16 MB, or 65,536 blocks.

**Test.** `TestLong_JudgingACertificateDoesNotHashALongStretchThatHasNone`. It fails without the fix.

**Cost.** Further than that from a kept certificate, the node goes by the block's epoch, time, results and roll alone, as it does where the archive is damaged. No format changed.

**Second reader.** Its test fails with the fix taken out. Read for a false proof through damage, a cut archive and a certificate that is kept for the very height, and found none: two certificates that differ at one height are a proof by themselves.
The only missed proof found is the cost above. A handover's certificate that passes so is then kept, with its link unchecked. That takes two histories with the same time, results and roll at that height, beyond the bound.
