# One way to the committee

**The problem.** A sync ended with two steps: it restored what an accepted loss had undone, and cut a grant that the account no longer allowed. Every other use of the network had to remember them, and three rounds of fixes each found another that did not ([2451](bugs/2451-a-thief-is-back-until-a-witness-syncs.md), [2904](bugs/2904-a-device-read-its-cap-and-did-not-cut.md), [3130](bugs/3130-some-paths-skip-what-a-sync-does.md)).

**What we built.** `Client.withSignal` runs a job, and then takes both steps, whatever the job asked for. Syncs, fetches, surrenders, confirmations, pledges, retiring, the wait for news and reads of the account all use it. `Client.Heed`, the second way of cutting a grant, is gone.

- A job that has not handed over the log does so before it restores anything, since a restored pause would hold up the payees of a lost grant.
- Asking only for a certificate sets off neither step. At first it did, and a restored copy that was retiring then learnt what it was too early to tell its member.
- News of a loss ends any read that is waiting. Before, a running service waited for a height that the ledger had lost, and never told its device.
- An update does not say that a loss has been accepted. But no blocks are lost unless the nodes go away, so after a wait that broke, the service reads and asks for the handovers before it waits again. Asking every few seconds would have cost every idle shop traffic all day.

With the nodes put back to old disks and the loss accepted, release 3.0.0's service still called a lost bill `confirmed` after 120 s. This build's doubted it after 0.2 s. Each is one run of `TestLong_ARunningServiceHearsOfALossWithoutBeingAsked`.
