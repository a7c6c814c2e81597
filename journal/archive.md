# The archive

## The problem

The same files must take a burst (blocks of megabytes, 20 MB/s) and years of everyday trade (160 million blocks a year,
each one small sync), with memory that does not grow. And they are the only copy that cannot be recomputed.

## Choices

**Plain files, not Pebble.** Blocks are written once, in order, and read in order. In the index, Pebble writes each byte
about four times. A record here costs 16 bytes and is written once.

**No table of offsets.** Eight bytes a block would be 1.3 GB a year, and one more file to keep right in a crash. A
volume is named for its first height, and is small enough to scan; readers remember an offset for each 64 KiB of the last
256 volumes that they used.

**Few certificates.** One is about 400 bytes, more than an everyday block, so keeping all would more than double the
archive. At first one was kept for each 256 blocks or 1 MiB. Then a backup of a quiet committee turned out to be proved by
none at all, since 256 heartbeats take 43 minutes; now there is also one a minute.

**Mend in place; never cut in the middle.** The simple cure for a flipped bit is to cut the archive there and catch up.
But bits rot on every disk over the years, and seven nodes that each cut at their own damage lose, together, everything
after the latest cut. So certificates, which differ from node to node, live in files of their own, and a block is the same
bytes everywhere. A good copy is then exactly as long as the bad one, and the volume can be written afresh around it even
if the damage hit a length. The copy is believed from f+1 peers, because checking it against a certificate would need the
outcome before it, and so a pass over the whole archive.

The exception is the last volume at start-up, where a flip cannot be told from a power cut that kept a later write and
lost an earlier one. It is cut, at a cost of at most one volume, and the piece is kept aside.

**The last volume is copied at every start.** After a kill or a failed fsync, the page cache can show blocks that the disk
does not have. Writing at most some 20 MiB again costs less than reasoning about that, and means that nothing ever truncates.

**A backup is an archive that another is appended to.** Copying files was the first plan. But volumes end at different
heights after a node has been emptied and has caught up, so a file-by-file backup would mix two sets, and would copy damage
over good data. Going block by block is incremental and checks every byte, and the same function restores.

## What the fault tests found

A power cut at each of about 270 writes, twice each, found nothing in the store's own files. Failing each write and fsync
found three ways in which Pebble does not return a disk's error (see [bugs.md](bugs.md)).

## In a real run

burst.json at a tenth of the scale (10 million spends; seed 11, at 5e7a836), after which node 0 had 7.0 bytes a spend of
archive, enrolment included, 5.8 of index, which was short of its last unflushed blocks, and 2.2 of checkpoints. With the
index's 7.1 when flushed, the store comes to about 16. The engine's window, 88 MB, comes on top and does not grow with
the number of spends. A first backup took 0.5 s.
