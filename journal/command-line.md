# The command line and the console

## An import that can be cut off
**Problem.** Opening an account is the one order that harms when repeated, and names are not unique, so the ledger cannot
refuse a second opening. An import of 300,000 members is 750 orders, and a crash can fall between the ledger's
confirmation and any note of it.

| Option | Verdict |
|---|---|
| Note each confirmed order in a file | The note can trail the ledger, so the order in flight must be kept too: two mechanisms. Not built. |
| Have the ledger refuse a recovery key that it has seen | An index of 300,000 keys on every node, for one command. Not built. |
| Derive nonces and keys from one saved secret, and submit everything again | Chosen. The ledger already repeats an order's first answer for 30 days. No progress is recorded, so none can be wrong. |

Orders go one at a time, so numbers follow the file. Measured with seven nodes on one busy 32-core machine, 300,000 accounts
and 900,000 devices, one run each:

| Engine | Load average | First run | Whole run again, opening nothing |
|---|---|---|---|
| commands inside blocks | about 200 | 49 s | 75 s |
| digests of bundles | about 55 | 28 s | 48 s |

The command took 11 to 13 s of CPU and under 600 MB. That is well within minutes, so orders were never sent side by side.
Wrong guess: that repeating would be quicker than opening. It is slower, and we did not find out why. The price of the choice
is that an import must be finished within four weeks, or else be signed again.

`account open` saves its order beside the key before it touches the network. Its first version asked the committee for the time
first, so a timeout left either nothing or an unfinished order, depending on when it fell; a test with two of four nodes
paused met both. It now goes by the local clock, which may be two weeks out.

## Exit status 0 when a second try would hurt
`pay` succeeds once the spend is saved, even if its QR code cannot be written: a script that retried would pay twice.
`sync` succeeds when the log is confirmed, even with no refill: a drained account is not a failure of the sync.

`sync` settles receipts before it asks for a refill. In the other order a vendor with no credit limit needs two syncs to spend
what the first brought in. Unless `--hand-in` is given, receipts get half the timeout, so they cannot hold up the device's own log.

## Orders as files
Stewards could have collected signatures on the nodes. That is state which anybody with one steward's key can grow, and a
node could hide an order. A file needs nothing of the committee, works between the console and the command line, and can be
carried to a machine with no network. The cost is that stewards must send it to each other.

A file can hold several orders, for an import. So both programs describe every order in it, and count a steward only once
all are signed; a test slips a change of committee in behind an opening.

## Where the console keeps invitations
An order may wait days for signatures, and its recovery keys must outlive the page. Storing them leaves every uninvited account
open to whoever reads the browser's disk. Deriving them from the steward's key and the order's nonce needs no storage, but the
nonce is in the archive, so one stolen steward's key would open them all. They derive from the key and a random number that
only that browser has: it takes both.

## What the tests found
Two bugs outside these programs, both in [bugs.md](bugs.md): a node that panicked while restarting beside others, and a proof
of a fork that held one branch. The second passed the command line's test, which looked only for the later payment;
that test now wants both.
