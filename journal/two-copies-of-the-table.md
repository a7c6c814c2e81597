# Two copies of the table

Receipts, bills, events and undelivered webhooks cannot be fetched again. Their only copy was in a table that the device treated as a cache, and salvaged when it was damaged. Bugs 2030 to 2034 all came from that.

## Options

| Option | Why not |
|---|---|
| More patches: spare rows for receipts, a file of bills, a checker of bbolt's pages | They were built, and are now deleted. Each covered one kind of row, and the list of kinds was kept in step by hand. |
| A strict log of facts, from which the table is derived | Each kind of row must be sorted into facts and derived data. A browser would decrypt the whole log at each start. One flipped bit in that log would still lose data. |
| Two bbolt files | bbolt has no checksums on pages, and a wrong page number ends the process. |

## The choice

`ordered.Twin` keeps the tree of pages that browsers already used, twice. It knows nothing of what rows mean, so a new kind of row is safe with no further work.

- Page 0 of each copy is an index, with a count of commits and the checksum of every other page. So a page that is damaged, missing or out of date is never believed.
- A change is acknowledged only when both copies have it.
- Each read checks both copies, and each commit checks two more pages in rotation, so that damage does not gather unseen.
- In a folder, each copy is a file that never writes over a block in use. Both files take their new pages before either commits, so a full disk changes neither. In a browser, one transaction writes both, [to two stores](bugs/2662-a-browsers-copies-shared-a-store.md).

Both copies are on one disk, or in one browser's database, so this is no backup.

## Which copy counts

At first nothing tied the log to its table, so the device guessed which files belonged together. Bugs 2245, 2246, 2248, 2400 and 2401 came from that.

Each page now carries a mark: its device, the number of its table, and its commit. A device's marks only rise, and its log notes the last. **The table is the device's newest commit whose pages are all there, in one copy or the other, if that is no older than the log's mark.** The other copy is made again from it. A file of another table or a later commit is set aside, and not deleted.

If there is no such commit, the device has lost something. It notes the next table's number in its log, gathers every leaf that passes its checksum, builds the next table from their rows, and gives the notice `unreadable`. Where the newest version of a page is gone, it takes an older one, and doubts what may be out of date.
A browser replaces both copies in one write. A folder sets its files aside first, and gathers from those too, so a kill loses none of the remains.

| Option | Why not |
|---|---|
| The log names its table by a random number | A log that is put back would then disown a newer table. |
| The log notes only the changes that cannot be fetched again | That list was kept by hand, and missed some. |
| Patch a hole in the tree, and go on with the same table | Rows and their indexes would disagree. |

The log's note comes after the commit, and the operation succeeds even if the note cannot be written. The next operation writes it.

## Cost

    go test ./member -run '^$' -bench ASaleInAFolder -benchtime 1000x
    go test ./device/folder -run '^$' -bench MakingACopyAgain

On an idle machine, a bill and its receipt took 5.2, 5.1 and 4.8 ms at ed8c73ae, against 4.7, 4.5 and 4.6 ms with the second release, in alternating runs. On four busy cores they took 15 and 22 ms, against 12 and 15. An unsettled sale took 2.2 KB, against 2.1 KB.
The marks add two syncs of the log to such a sale. On a busy machine it took 17.6, 12.8 and 13.1 ms with them, against 12.2, 13.2 and 13.3 ms at b16f41dc, and still 2.2 KB.
With the marks, on an idle machine with ext4, three alternating runs of 3,000 sales gave the figures below. The benchmark's file was copied into the second release, which lacks it.

| Commit | A sale, in ms | Stored for each, in bytes |
|---|---|---|
| d2daf9ed | 4.38, 4.75, 4.93 | 1,759, 1,755, 1,757 |
| b2efe785 | 5.73, 6.36, 5.22 | 1,956, 1,918, 1,941 |

A browser's table takes twice the room that it did. In one run of each, the store's contract took 8.6, 13.7 and 14.6 s in Chromium, Firefox and WebKit, against 6.9, 12.7 and 13.1 s with the second release. It took 11, 22 and 23 s until both copies of a page were read in one transaction.
Making a copy again took 0.11 s for 10 MB, and 1.1 s for 100 MB.

Each commit also rewrites the index and the file's directory, which take about one byte for each thousand in the table.
