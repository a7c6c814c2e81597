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
- A change is acknowledged only when both copies have it. After a crash the later index wins, and the other copy is made again from it.
- Each read checks both copies, and each commit checks two more pages in rotation, so that damage does not gather unseen.
- In a folder, each copy is a file that never writes over a block in use. Both files take their new pages before either commits, so a full disk changes neither. In a browser, one transaction writes both.
- If neither copy has a page, the device starts an empty table, and gives the notice `unreadable`. Its log notes how far the table had got, so it also notices when both copies are deleted or put back.

Both copies are on one disk, or in one browser's database, so this is no backup. A second-release table that is already damaged when it is upgraded has no second copy. `AdoptRemains` keeps what can be read of it.

If both copies are put back together, the log shows that only when receipts, bills, requests, events or names were written in between. A webhook that was delivered in between is sent again, under its old ID.

A model that read the change found three more limits, and reproduced none of them:

- One page that is bad in both copies empties the whole table. A folder keeps the files aside, and a browser cannot.
- If the two files are of different tables, `sales.twin` wins, even if it is the older. `sales.db` is kept aside.
- A log of an earlier format that is put back repeats the upgrade, which erases the present copies.

## Cost

    go test ./member -run '^$' -bench ASaleInAFolder -benchtime 1000x
    go test ./device/folder -run '^$' -bench MakingACopyAgain

On an idle machine, a bill and its receipt took 5.2, 5.1 and 4.8 ms at ed8c73ae, against 4.7, 4.5 and 4.6 ms with the second release, in alternating runs. On four busy cores they took 15 and 22 ms, against 12 and 15. An unsettled sale took 2.2 KB, against 2.1 KB.
A browser's table takes twice the room that it did, and its time was not measured. Making a copy again took 0.11 s for 10 MB, and 1.1 s for 100 MB.

Each commit also rewrites the index and the file's directory, which take about one byte for each thousand in the table.
