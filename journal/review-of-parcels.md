# Review of parcels

A model that had not written [parcels](parcels.md) tried to break them, starting from the issue, the manual and the code.

## What broke

| Bug | What happened | State |
|---|---|---|
| [3750](bugs/3750-an-old-reply-aged-a-new-grant.md) | An old parcel's reply left a device unable to pay, and replies that changed places lost a refill. | fixed |
| [3751](bugs/3751-a-step-showed-who-had-paid-whom.md) | One step's answer showed the carrier who had paid whom. | fixed, by removing the step |
| [3752](bugs/3752-a-pipe-held-up-all-parcels.md) | A named pipe held up a delivery for ever, and files' names reached the terminal. | fixed |
| [3753](bugs/3753-a-replayed-parcel-kept-the-next-out.md) | Replaying a stall's last parcel kept its next one out. | fixed |
| [3754](bugs/3754-replays-delay-an-overtaken-parcel.md) | Replaying old parcels delays one that has been overtaken. | open |

The test of lost and reordered parcels had missed 3750, since it checks only that a grant never lasts too long.

## What held

Each was run once or twice, on four busy cores. The nodes were separate processes, except where the row says otherwise.

| Trial | Outcome |
|---|---|
| Folders made and used by releases 1, 2 and 3, with waiting receipts | Each packed, settled and was refilled in one trip. A second opening changed nothing. |
| 180 kills of `pack`, `deliver` and `open` at random moments, over 30 trips | Every trip ended with the right balance, grant and receipts. One kill left a hidden temporary file beside the parcel. |
| Two carriers with the same 50 parcels, during a rush, with 60 more devices syncing without pause and one of seven nodes dead | All 100 replies were right, in 17 s, and in 11 s after the last fix. The rules were at version 4, so other answers could be batched. A parcel's question has no salt, and is signed by itself. |
| A stall with 698 payers, and another with the same payers after it | A parcel of 159 KB settled them all in 3 s, and in 7 s on a busier machine. |
| Two changes of committee between packing and delivery | The reply led to the new committee, and settled the receipt. |
| A suspended account with 300 payments, on three nodes of four | The log was confirmed, and the reply gave the reason. |
| A log of 5,400 payments with random references | It took four trips. Only a parcel with the log's end asks for a refill, which the limits now say. |
| Empty files, folders, `/dev/zero`, and names of 255 bytes or of bad UTF-8 | Each got its reply or a clear error. |
| 9,000 receipts, against a ledger in memory | They took two trips. |
| A first parcel after 15, 30, 60 and 200 days, in memory | One trip renewed the grant. |
| The test of reordering with 40 seeds, and devices that forget their requests after each packing, in memory | It passed with the fix of 3750. |

A stall that has set nothing carried its takings of 1,000.00 after one trip, and 765.00 after the next, since only unsettled receipts count as its need.

Lying nodes and accepted losses were only read about, and their existing tests run. A full disk was not tried.

## Bug 3600

No small fix is safe. A request is signed over the end of its log, so neither a carrier nor a node can make it fresh again. A device could only hold back its payments while a parcel is away, which the issue forbids.
So the ledger must take a request that ends early. To the ledger, that is just what a restored backup's parcel looks like, and letting it win raises the request number that stops the original as a copy.
The least change would renew the grant without raising either it or that number. The device would then need a new way to date a renewal, and a stall would still lack its takings. It belongs in a new version of the rules.

It costs more than one trip where the same payee is quicker every time, as a ferry's own till may be. After 14 days of that, the device cannot pay, and its next parcel is then the first that nothing overtakes.
