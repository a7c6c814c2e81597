# An audit with no secret, and an export that proves itself

## The audit

`audit` read the node's key for one thing: to unwrap the secrets that open receipts. A hand-in confirms the entries in its sealed tail,
so without them no balance after it can be worked out. Handovers and recoveries needed nothing but the charter.

| Option | |
|---|---|
| Give the auditor the secrets | They open every receipt shown at any stall, until the stewards replace them. |
| Archive the opened entries | Up to 44 KiB a receipt, and nothing ties them to the device's signature, which covers only the sealed bytes. |
| Have `backup` work out a key for each tail | A second kind of file, and a node's own folder would still need its key. |
| **The block keeps each tail's key** | chosen: 32 bytes a kept hand-in and one a block. The node has computed it already, off the serial path. |

A false key fails the cipher's own check, so the auditor sees only what the device signed. A key is kept only if it opened its tail.
Otherwise a cheat could copy the first 32 bytes of somebody else's tail into its own, and have the committee publish that tail's key.

We first meant to leave the keys out of the outcome. But a lying peer could then pad the blocks that it serves, and every replay but the auditor's would still need the secrets.
With them in, all replays are alike, and the code that lent secrets to a node with no seat has gone.

That a tail does *not* open stays the committee's word. Proving it takes a proof of equal logarithms on X25519, for which we would have had to write the cryptography.

`BenchmarkApply`, on a busy machine, in ns a spend: 44.0, 44.7 and 45.5 before; 44.7, 44.6 and 50.6 after, with the same allocations. We did not run the whole burst again.

## The export

A certificate alone proves nothing about a journal: an outcome covers commands and results, not postings or balances.

| Option | |
|---|---|
| Put a hash of the postings and balances in each outcome | 2f+1 signatures, but work for each spend on the serial path |
| Nodes sign a hash of the whole text | each reads its whole history again, and hledger's format becomes a rule |
| Parse the journal, and compare its meaning | a second parser of hledger's format, and whatever it overlooks can be doctored |
| **Keep each page's signed answer in a comment; make the text again and compare the bytes** | chosen: f+1 signatures, which nodes made anyway |

Each answer is signed with its question, which has the height and where the page starts, and says where the next one does. So none can be dropped or moved.
The list of accounts has every device in it, so the export got a query of its own, with only names and balances. The text may now never change unnoticed, and a frozen export holds us to that.

With 300,000 accounts, a million spends and 455 hand-ins, and seven nodes on one busy machine, once each:

| | Time | Memory | File |
|---|---|---|---|
| `export` | 5.0 s | 64 MB | 149 MB, of which 26 are proof |
| `verify` | 4.6 s | 97 MB | |
| `audit` | 1.5 s | 210 MB | 24 MB |
