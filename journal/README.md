# The journal

Why Tallyline is built as it is. Each page has a problem, the options with their numbers, the choice, and what we got
wrong on the way. Its figures belong to the commit and the machine that it names, so use them to compare options.
**No page here is a rule in force:** [the documents](../README.md#read-on) describe the system as it is now.

Language models did all of this work. Each *tester*, *reviewer*, *finder* or *second reader* on these pages is a model, and not a person.

Older pages keep the names of their time. The consensus package was `internal/order`, and its work *ordering*; the lab was in `internal/lab`, and older patches know `app` as `internal/app`.
A *window* is now the block log, a *term* a session, a *mark* a short hash, and a device's *claim* its demand. [The glossary](../docs/glossary.md) has today's words.

## Money

| Page | The choice |
|---|---|
| [Lost devices](lost-devices.md) | An expired grant is held for ever, and the reserve lends against it. Freeing it overdraws. |
| [Real trade](real-trade.md) | Judge refusals on a community's own payments, where a fifth were refused, and not on our workloads. |
| [Sizing grants](grant-sizing.md) | A main device carries nearly all, 15% stays free, and the guessing is done by devices and not by the ledger. |
| [Who sizes a grant](who-sizes-grants.md) | The ledger does the sum. A device that names its own grant is refused more often, or sends 27% more requests in the burst. |
| [Version 5 of the rules](version-5.md) | A lowered limit stops renewals, a carried request may be overtaken, a pledge ends only on proof, and a limited key must show a receipt. |
| [One rule for grants](one-rule-for-grants.md) | A grant is one function of the newest answer, and advice is given back only at the next offer. |
| [The check before paying fails closed](failing-closed.md) | How a device tells no signal from no answer, and what that costs at a counter. |
| [That the table lacks a row is no evidence](dropped-rows.md) | Why a busy device's answers no longer depend on what it has dropped. |
| [A request carries a check](a-check-on-requests.md) | How a damaged request is told from another one, without breaking earlier releases. |
| [Secrets and office](secrets-and-office.md) | Every secret that a steward or clerk can see, and why a new one is drawn just when somebody has left. |
| [Asking the ledger about orders](asking-the-ledger-about-orders.md) | A read-only query in place of the programs' copies of the rules, and what "refused" means for a list in parts. |
| [The first sizing](first-grant-sizing.md) | Grants followed demand, and the rest was split evenly. That rule has been replaced. |
| [Giving back](giving-back.md) | A device gives credit back only straight after a certified answer, and never as an entry of its log. An expired grant is renewed, not surrendered. |
| [The ordered store](ordered-store.md) | A browser keeps a tree of encrypted pages, and a folder keeps a bbolt file. The wallet's screens only ask and show. |
| [The table of sales](table-of-sales.md) | A device stores facts in one indexed table, and one pure function judges them. |
| [Two copies of the table](two-copies-of-the-table.md) | A device keeps every page twice, with checksums, and salvages nothing. |
| [One answer about a payment](one-answer-about-a-payment.md) | One function decides what a request may be paid, and one says what became of a payment. |
| [A sync as one exchange](one-exchange.md) | The exchange plans requests and applies answers, and has no network or clock of its own. |
| [Fewer cases](fewer-cases.md) | A fetch is met wholly or not at all, a known copy stops, and a bill's reference says what is due. A release ended with its claim window, which [lost payments](bugs/420-late-spend-never-paid.md). |
| [Dues](dues.md) | Dues fall due as two running sums, and are collected at a sync or by a slow round. Closing is a suspension with no limit. |
| [Moving in](moving-in.md) | Debts are entered at once and held by the cooperative's account. Credits follow when the last part shows that all add up. |
| [Caps](caps.md) | Escrow and the last day's spends together stay within the cap. |
| [Receipts](receipts.md) | A receipt carries the payer's earlier entries, sealed, so that either side can settle it. |
| [The proof of one payment](proof-of-payment.md) | A proof is an ordinary signed answer about one spend, whose query names its epoch. |
| [A member's books](books.md) | One writer streams the committee's statement as CSV or OFX, from packed pages. |
| [Names, and stopped devices](names.md) | The payer's name is signed as part of its grant, and the payee's by f+1 nodes. A till is told only of devices that were stopped since its last sync. |
| [What a payee is told](receipt-fates.md) | Refuse only what is proved bad, keep the rest as pending, and let only the statement say "confirmed". |
| [Settling receipts](settling.md) | One node says what became of thousands of receipts, and f peers sign its answer. Payees hand in at once, unless the ledger says that payers are coming. |
| [Orders, and the codec](orders-and-codec.md) | One table describes each order, and one codec serves the protocol, the checkpoint and a device's records. |

## Devices

| Page | The choice |
|---|---|
| [One signature for a log](one-signature-log.md) | Sign the head of a hash chain, and not each spend. |
| [The device's clock](device-clock.md) | A grant's age is the least that the clock's readings allow, so putting it right costs nothing. |
| [How a sync travels](transport.md) | HTTPS over TCP, and nothing else. QUIC halved the wait of the Go client, but let a stranger kill a node, and did nothing for the wallet. |
| [Hedging](hedging.md) | Race connections, and upload to the first node that shakes hands. Copies go only to nodes that have room. |
| [Thin lines](thin-lines.md) | Size each step by the line, gauge a slow transfer with a handshake, and send a sync's question with it. |
| [History on thin lines](history-on-thin-lines.md) | Deflate what nodes sign, fetch it last and from one node, and have hand-ins give way to a refill. |
| [One visit settles everything](one-visit.md) | Payees hand in at once, as far as a node has room, and each entry is ordered once. The rival that lost, and how long to stay away. |
| [Relays and cut syncs](relays.md) | What a liar can do with a signed head, why short tails are not signed, and what a lost move to version 4 does. |
| [The lobby's last figures](the-lobbys-last-figures.md) | The burst and the federation, as the manual gave them for release 3.0.0. |
| [The tests of one visit](one-visit-tests.md) | What became of each test of the waiting, and the two bugs that their successors found. |
| [Scans that finish](scanning.md) | A long receipt is shown as changing QR codes, and any few of them are enough. Our own code finds them in the picture, since the Go library stalled one sale in sixteen. |
| [The wallet](wallet.md) | Run the same Go code in the browser, within 2.5 MB. |
| [The wallet's download](the-wallets-download.md) | Fetch the whole program, and go on in pieces after a break. The service worker runs it when signal returns. |
| [A review of version 4](review-of-version-4.md) | Each doubt in a table needs a figure that covers it. |
| [Keys](keys.md) | Encrypt the records from the first, and seal their key to the lock and to the recovery sheet. An invitation can give one order. |
| [The bookkeeper](bookkeeper.md) | One more key reads an account, and is no device. A statement's dates are those of confirmation, and its cursor is a height and a count. |
| [A market day](market-day.md) | Keep the whole statement on the phone in pages, run the camera beside the request, and give many refusals one message. |
| [One history](one-history.md) | The command line and the wallet share the wallet's paged copy of the statement. |
| [Reading tables](reading-tables.md) | A list needs the number of its members, and a file with two readings needs its total. |
| [The command line and the console](command-line.md) | An import can be repeated; orders travel between stewards as files. |
| [Paying many at once](batches.md) | A batch is one record with its name, so there is no halfway to resume from. |
| [Bills from afar](bills-from-afar.md) | A link holds the whole request, and a bill remembers its confirmed payments. |
| [The shop's service](the-shops-service.md) | An event is written with its cause, and calls share their writes to the disk. |
| [Standing orders](standing-orders.md) | One device pays, by certified time, under a name for each day. |
| [Tables](tables.md) | One reader finds the separator by the headings, and refuses what is ambiguous. One writer formats each cell by its type. |

## The committee

| Page | The choice |
|---|---|
| [The parts of a node](parts-of-a-node.md) | A package for each owner of state, with the stages of a sync still in one file. |
| [The engine](engine.md) | CometBFT's consensus without the rest of its node, though a rival was faster. |
| [Saving the lock](saving-the-lock.md) | Save what a node has counted before it signs, since liars can fill a log of messages. |
| [The tempo](tempo.md) | Take timeouts from measures that liars cannot raise, cast each vote with one fsync, and gossip only to a peer that has stalled. |
| [Ordering digests](ordering-digests.md) | Blocks name bundles of commands, which travel once, beside the consensus. |
| [Thin links](thin-links.md) | Propose only the bundles that 2f+1 nodes hold, and pace bulk data so that votes do not wait behind it. |
| [Catching up under load](catching-up-under-load.md) | Probes leave out the time that a packet waits for a processor, by the kernel's stamps. A slow span is shared out among the peers. |
| [A handover that few archives hold](a-lone-handover.md) | How an accepted loss keeps the blocks of a change of committee that was under way. |
| [Halts](halts.md) | Timeouts grow and stay grown, ordering waits for certificates, and nothing is proposed on trust. Narwhal's rule alone was not enough. |
| [Shared lines](shared-lines.md) | A busy node keeps a command that was uploaded, so that the device need not send it again. |
| [Idle traffic](idle-traffic.md) | Ping a peer and not each link, and make an empty block every 30 s. |
| [Outcome votes](outcome-votes.md) | One vote from each node covers a whole block, and a Merkle path leads to each result. |
| [The serial path](serial-path.md) | Decode spends while verifying, on all cores, so that applying them is only sums. |
| [Reading at a height](reading-at-a-height.md) | Keep each row's recent versions, so that nodes can give equal answers. One node answers, and f more sign. |
| [Wrong clocks](wrong-clocks.md) | The ledger's time follows only what 2f+1 clocks have reached, and keeps running if it is ahead. |
| [Telling operators the truth](readiness.md) | A node is ready while trial commands of its own are confirmed; alerts look back over restarts. |
| [Coming back](coming-back.md) | One path for every start, whatever is on the disk, and no vote without the archive. |
| [The restart](restart.md) | Operators freeze, the stewards name one block and each node's ticket, and nodes endorse before they sign, so that no device has to go back. |
| [Vacant numbers](vacant-numbers.md) | Each epoch has ceilings on its numbers, and an accepted loss skips to them. The skipped rows take no memory. |
| [Recovery and rollback](recovery.md) | A recovery goes on from any history that has all the blocks of five intact archives. A device's certificate stops a committee that has lost that block. A lost handover is not undone. |
| [Handovers](handovers.md) | A certificate brings its handover, peers tell their news unasked, and new nodes prove themselves first. |
| [Changing the bylaws](bylaws.md) | New rules, stewards, periods and secrets are all handovers. A plain order would have needed a second way to prove itself. |
| [Room to grow](room-to-grow.md) | Tagged fields at the end of a result or an entry, with one way to say "you must understand this". A posting is a named transfer. |
| [Longer notes, and smaller entries](smaller-entries.md) | A note takes one byte for each letter, within the 48 that an old till reads. A device packs the entries of a sync to under half their size. |
| [Overload](overload.md) | Pace new connections, because handshakes starved the consensus. |
| [One measure of load, and one queue](one-queue.md) | Let callers in as fast as requests finish, whatever the node is short of. In a rush, read only what cannot wait. |
| [Machines in front](proxies.md) | Pacing by command, callers named by trusted proxies, what nginx and HAProxy take off a node, and what is left of a connection's cost. |
| [Refills really go first](refills-first.md) | Only commands may slow the door, since a node cannot tell what a caller in the kernel's queue wants. |
| [Waiting out a rush](lobby.md) | A payee keeps its connection, and its node wakes it. What a seat costs, and how the first version collapsed. |
| [Waiting by notices, and not by timers](notices.md) | A device waits for as long as f+1 nodes sign that it should, so a long line adds no work. |
| [The burst's last receipt](the-last-receipt.md) | Payees read during a long rush, and take their fates before their news. The node forecasts the end. |
| [The full size](full-size.md) | On separate machines: the whole federation, which misses its targets, the whole burst in one second, and a process for each of 200,000 devices. |
| [The whole federation, with one visit](the-whole-federation.md) | On separate machines: whether the targets hold now that payees hand in at once, and what limits a node there. |
| [Storms of connections](storms.md) | How the whole federation collapsed twice. The slower the nodes are, the fewer connections a device now makes. |
| [A second opinion](a-second-opinion.md) | A waiting payee moves to another node, or reads, so that a liar delays its news by 110 s at most. |
| [The cost of a sync](cost-of-a-sync.md) | Check signatures in batches, and leave a crowd in the queue instead of refusing it. |
| [Waiting less for liars](known-liars.md) | Catch a flood before it is in a block, wait for nothing from a known liar, and answer a sync's copy from memory. |
| [A node's CPU](a-nodes-cpu.md) | Serve calls without `http.Server`, keep tables for the nodes' keys, and write the index in the order of memory. Browsers keep the hybrid key exchange. |
| [Cheaper reads](cheaper-reads.md) | A busy node signs, checks and asks for signatures in batches, and writes an account without reflection. Three nodes still look each read up. |
| [A review of cheaper reads](review-of-cheaper-reads.md) | How a liar could spoil honest answers with a batch, and what else was tried and held. |
| [A cheaper core](a-cheaper-core.md) | Cut segments from marks, and batch the signatures of sealed hand-ins. Checking eight signatures at once halves their cost, and is kept as a patch. |
| [The size of the node](binary-size.md) | One build tag and stripping take it from 80 MB to 46. The unused network stack is only 4 of them, and stays. |
| [A release that anyone can rebuild](release.md) | A Go program writes the archives, and no tag, path or date gets into them. |

## Disks

| Page | The choice |
|---|---|
| [Where an archive ends](where-an-archive-ends.md) | One place tells a torn write from damage, for every reader and writer. |
| [Audits and exports](audit.md) | A block keeps the key of each sealed tail, and an export keeps the signed answers that it was made from. |
| [Periods](periods.md) | An export starts from balances that the index keeps, and an audit from a month's last snapshot. |
| [Walks and memory](walks.md) | A query that walks all accounts lets blocks in as it goes, and needs no copy. |
| [Mirrors](mirrors.md) | A mirror fetches as a node does, but is no peer. The nodes measure its lag, and fetch from it only while frozen. |
| [Snapshots](snapshots.md) | f+1 nodes sign a checkpoint. A node votes from it and fetches its history later, and only whole archives offer one. |
| [Recent history](recent-history.md) | A rebuilt node serves syncs from a second index, which grows backward on the word of f+1 peers and is thrown away at the end. |
| [What a block keeps](what-a-block-keeps.md) | A block keeps only the commands that changed something, so replays cost no disk. |
| [The archive](archive.md) | Plain files, no table of offsets, and few certificates. |
| [The history index](history-index.md) | Index which runs of spends concern an account, and not each spend. |
| [The index by payee](index-by-payee.md) | Sort each spend under its payee, a generation at a time, and keep no cache. It replaces the design above. |
| [Growth](growth.md) | Nothing more is pruned: a year of everyday trade projects to about 70 GB. |
| [Founding](founding.md) | Paste the cards, and let one script and `join` do an operator's part: 31 commands where there were 73. |

## Finding out

| Page | The choice |
|---|---|
| [The figures of version 4](final-figures.md) | The runs behind the manual's figures, and what got worse. |
| [The baseline](baseline.md) | The first commit that did the whole job, and what has been gained since. |
| [The lab](lab.md) | Real devices and fresh connections, on a schedule that never waits for the committee. |
| [Receipts in the lab](receipts-in-the-lab.md) | Payees draw their receipts from the seed, and the checker adds them up. The whole reconnect, before it was made fast. |
| [The whole burst, with real payments](the-whole-burst.md) | The refills kept up, and the returns collapsed. What small runs had hidden. |
| [A cheaper lab](a-cheaper-lab.md) | TLS keys and likely receipts are made before time 0, and a returning device resumes its sessions. |
| [An honest lab](an-honest-lab.md) | Devices pay and sync as a wallet does, and a test holds them to it. |
| [A process for each device](a-process-for-each-device.md) | A light program for devices, a run that outlives a lost machine, and its rehearsals. |
| [The first measurements](first-measurements.md) | Every run of the first version, whose devices held no receipts. |
| [The real reconnect](the-real-reconnect.md) | The whole burst with its receipts, on separate machines: what held, and the two ways in which it broke. |
| [The second measurements](second-measurements.md) | Every run after the sync was rebuilt, with the misses, and against earlier versions. |
| [The layers](layers.md) | All of `internal/` is below the client. What could still be deleted, and why the sync's code has grown. |
| [What the restructuring, upgrades and dues cost](cost-of-restructuring.md) | The same waits and CPU, a little more memory, and more lines. A monthly charge costs some devices a second request. |
| [The checks after the fixes](checks-after-the-fixes.md) | What was run, what failed, and what was not run. |
| [What the fixes cost together](cost-of-the-fixes.md) | Before and after the fixes in `bugs/`, on one machine. |
| [Runs under faults](fault-runs.md) | Power cuts, partitions and liars on separate machines, and the independent checks. |
| [The checks from outside](outside-checks.md) | Each run of the programs in `checks/`, and what it found. |
| [Checking the commands again](checking-the-commands-again.md) | Each run of `checks/commands` after the sync was rebuilt, a second reading of three changes, and the check of disputes. |
| [The checker](checker.md) | Judge a small record of what devices saw, with none of the ledger's code. |
| [Stories](stories.md) | Draw whole stories of devices and their members from a seed, and judge each step by a naive model. |
| [Simulating whole nodes](simulation.md) | Virtual time and a few edits to Go's runtime, so that a seed repeats exactly with CometBFT in it; liars that forge votes. |
| [The last trials](the-last-trials.md) | Soaks, markets, planted bugs and fuzzers on version 2, and why a deserted round cannot halt a committee. |
| [Tests that a newcomer can run](quick-tests.md) | Long tests have a prefix and a target of their own, so two cores run the rest in seven minutes. |
| [What the whole test run caught](whole-test-runs.md) | Branches passed and merges failed, so run the tests of the documents and the browser before a merge. |
| [Planting bugs](mutation-testing.md) | Compile every small bug into one binary, and read each that the tests miss. |
| [Frozen data, and a second binary](frozen-data.md) | Keep old folders and list the constants, since an archive cannot show a raised bound. Test upgrades with a patch. |
| [The upgrade, with browser wallets](upgrading-wallets.md) | The release's own committee and wallets move to this build under load, in Chromium. |
| [Liars and abuse](liars.md) | A liar is the real node with parts swapped, and a twin that shares its key. |
| [Callers with no key](callers-with-no-key.md) | A full node takes places and memory back from whoever has stalled, and then from crowded networks. |
| [The stewards' inbox](inbox.md) | The ledger gathers signatures and notes results, but an order is still submitted as before. |
| [Reports](reports.md) | A report scans the accounts, 25,000 at a time. There is no index for each sync to update. |
| [Changing what answers say](truthful-screens.md) | Work it out from what is told, else ask a new question, and change an answer only under new rules. |
| [Paying a request once](paying-once.md) | A payer with signal pledges a request at the ledger, and always hands its payment over. |
| [One way to the committee](one-way-to-the-committee.md) | Whatever a device asks for, it then does what a sync would with the answers. |
| [The security review](security-review.md) | Every suspicion became a failing test before it was mended. |
| [The last check of version 4](the-last-check-of-version-4.md) | Every outside check on two new seeds, and the five runs that failed. |
| [Checking the room](checking-the-room.md) | How the checks from outside make nodes put hand-ins off, and what those runs found. |
| [Reviews](reviews.md) | What each outside pass over the payments proved, and each fix. |
| [The review of the table of sales](review-of-the-table-of-sales.md) | What a second reader found in the migration, the names of payments and damaged files. |
| [The review of screens, files and tills](review-of-screens-and-tills.md) | What a second reader found in long names, spreadsheets, the upgrade and a month-old till. |
| [The review of what businesses use](review-of-business.md) | What a second reader found in batches, bills, the service and moving in, and what is still open. |
| [The review of the restart](review-of-the-restart.md) | What a second reader found in recoveries and mirrors, and which disasters it tried. |
| [The review of the old ledger](review-of-the-old-ledger.md) | What a second reader found in snapshots, restoring and the audit of a period, and what held. |
| [The review of the sync](review-of-the-sync.md) | What a second reader found in the long rests and the marks for liars, and what held. |
| [The review of thin lines](review-of-thin-lines.md) | What two reviewers found with liars and short spells, and how the wallet fares on slow lines. |
| [The review of the nine families](review-of-the-nine-families.md) | What two readers found in refunds, standing orders, pledges and making good, and whether the altered fault tests are as strict. |
| [The review of one visit](review-of-one-visit.md) | What a second reader found in the room, relays and making good, and whether the replaced tests are as strict. |
| [The review of rebuilds, proofs and books](review-of-rebuilds-and-proofs.md) | What a second reader found in the recent index, proofs of payment, CSV and OFX, and what held. |
| [The checks, commit by commit](checks-by-commit.md) | What ran on each commit before the first release, and what it found. |
| [Mending release 2.0.0](mending-version-2.md) | What testers found after that release and in its fixes, the leads that are left, and every failed run. |
| [Mending, from b16f41dc on](mending-again.md) | The same for the next fixes. |
| [Mending, from b2efe785 on](mending-a-third-time.md) | The same for the fixes after those. |
| [Mending, from c82abb43 on](mending-a-fourth-time.md) | The same for the last fixes, with the leads that are left. |
| [Room for returns](room-for-returns.md) | Why returning payees jammed the nodes again, and how their returns now make room for hand-ins. |
| [Returning payees on one machine](payees-on-one-machine.md) | Unsettled receipts with 30,000 payees: one cause fixed, a guess that failed, and a collapse that is left. |
| [The main job under faults](the-main-job-under-faults.md) | The whole burst and three tenths of the federation, with one node dead and one lying. |
| [Weakened promises](weakened-promises.md) | Where the documents of release 2.0.0 had a caveat in place of a fix. |
| [The limits, read again](limits-read-again.md) | What each argument that no fix is possible proves, and what it leaves out. |
| [What a refund means](what-a-refund-means.md) | Why a refund says whether it is a discount, in place of a guess from clocks. |
| [Review of parcels](review-of-parcels.md) | What was tried against parcels, what broke, and what held. |
| [Parcels](parcels.md) | How a sync travels with a carrier who cannot read it, and why it asks for its refill three times. |
| [Parcels in the wallet](parcels-in-the-wallet.md) | Where a carrier keeps them, why it delivers before it syncs, and how long they take to scan. |
| [A village with a carrier](a-village-with-a-carrier.md) | How many payments are refused in 60 days on parcels alone, and the two bugs that late parcels showed. |
| [Following the manual](the-manual.md) | What a newcomer could not follow, and why the earlier versions of the rules have a page of their own. |
| [The reference pages](the-reference-pages.md) | What the specification and the other reference pages said that the code does not do. |
| [Testers](testers.md) | What testers tried on the real programs, what they found, and what is left to try. |
| [The review of the door](review-of-the-door.md) | What a reviewer tried on the proxies, the pace, the room and appointments, and what broke. |
| [The review of the last changes](review-of-the-last-changes.md) | What a reviewer tried on giving way to refills, the turns of look-ups and the dates of carried grants. |
| [The review of the final fixes](review-of-the-final-fixes.md) | What a reviewer tried on the bound on liars, carried grants and searches, and a second reading of the changed tests. |
| [Holes in the first design](first-design.md) | Where the plan that we started from could not keep the promises, and what we did instead. |
| [Earlier bugs](bugs.md) | What the tests found, how, and the fix. |
| [Numbered bugs](bugs) | A page for each later one: its cause, its fix, its tests and its cost. The manual lists [the open ones](../docs/limits.md). |
