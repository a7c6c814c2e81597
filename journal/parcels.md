# Parcels

## The problem

With no signal at all, a stall cannot spend its takings, and after 14 days nobody can pay. A first trial carried a bare sync to unchanged nodes with `curl`, and brought back a refill. It had no read, since a query names one node and lasts two minutes, and the carrier could see every payment.

The aim was the same sync with no new rule, a carrier who learns nothing and holds no key, and files that are small enough for QR codes.

## The design

The device plans its requests all at once, with the exchange's own code, and seals them to the key that already opens receipts' tails. A node opens the parcel, submits its commands and asks its questions as the device would have, and seals the signed results to a key that the device derives. The device feeds them to an exchange whose `send` answers from the reply. No block does anything new, so parcels work under every version of the rules.

### A question that lives long

| Option | Outcome |
|---|---|
| A query with a long life, which any node answers | Not built. It changes the query and its checks on every peer, and its answer would be in the clear. |
| The node fills in `node`, `time` and `height` of a question that the device has signed for | Chosen. Peers never saw a caller's signature anyway, so they sign it as an ordinary query. |

Sealing the answer is not enough. A carrier could deliver the parcel every hour, and see from the reply's length when the account is paid. So the device chooses a size, and the node pads to it. Padding to the worst case of 200 lines would add over 4 KB to every reply, so the device estimates, and the size doubles if the news does not fit. Once the parcel has had its turn, the news is left out instead. In the four cases of `TestParcelsAndRepliesAreSmall`, the contents took 1.3, 1.4, 1.5 and 3.1 KB, and the padded files take 1.9, 2.1, 2.3 and 7.2 KB. The test's lines have no notes and nearly equal names, so real ones will fill more of it.

### A carrier who cannot tell a lie

The device can tell a false reply, but only days later. These were weighed on paper:

| Option | Cost |
|---|---|
| Carry the replies of f+1 nodes | Three times as much to scan. |
| Have f+1 nodes sign the sealed bytes | Sealing would have to be deterministic, and peers would need a new message. Each node's certificate has other votes. |
| Have f+1 nodes open the reply and check it as the device will | Three small calls. Chosen. |

The steps before the reply go to f+1 nodes too, since a liar can say that it has handed in what it has not. A delivery so takes 10 calls for a parcel with seven nodes.

### Three requests

The first plan had three phases: all logs and hand-ins, then all refills, then all reads. Reading `isFresh` showed that this fails in the commonest case. Ada packs, and then buys bread. The baker packs, and his parcel hands in her payment. Her request is now older than a spend that the ledger has, so it is stale, and she gets no grant.

| Option | Outcome |
|---|---|
| Let a carried request win though its log ends early | It changes what a block does, and the safety of restored backups. See [bug 3600](bugs/3600-a-later-payment-overtakes-a-parcel.md). |
| Have nodes tell the carrier which parcel must wait for which | The carrier could then find out who has paid whom. |
| Deliver in the order of packing, with several requests | Chosen. |

Only a parcel that was packed later can have a later payment, so the order of packing has no cycle. Each request gains something by itself. The first goes with the log, before any hand-in, so the grant is renewed even if clocks misorder the parcels. The second follows the parcel's own hand-ins, so a stall that paid after packing still gets its takings. The third follows everybody's, and its confirmation is the one in the reply. They share their entries, so each extra one takes about 100 bytes. At first only parcels whose receipts the ledger lacked went one at a time, but the step that told them apart [showed who had paid whom](bugs/3751-a-step-showed-who-had-paid-whom.md).

A liar that saw the third request early could submit it at once, and the others would be stale. So a parcel has four sealed sections, and the carrier shows each only when it is due. A liar can still run a step's hand-ins out of order, which at worst leaves a stall that paid after packing with its first request.

### What the device had assumed

Each of these assumed that an answer comes within seconds.

- A device remembers its last four requests, to date a grant. A wallet with no signal tries to sync again and again, and would forget the parcel's. The reply now brings the date back, bound by the parcel's id, so any number of parcels can be away.
- A fetch that fails takes back all unanswered requests. One payment that did not fit would have undone the parcel's refill. A device now notes that a parcel is away, and then does not take a fetch back.
- The device took the time of its last answer for the present. A reply that was three days old set its idea of the date back by three days, which would have made expired receipts look good.
- The days between packing and the grant looked like a slow clock, so the grant was counted from the ledger's date, and reported as disputed.
- A device leaves most large earnings at the ledger, and fetches them when it pays. The first test with real nodes gave a stall 38.07 of its 66.00. A parcel's request now has the device's receipts as its need.

### Receipts in doubt

Pursuing a receipt takes several round trips, which a parcel does not have. Naming every receipt and showing its signature would take 112 bytes each, for the rare cheat. So the first trip only has nodes compare hand-ins with their archives, which bars the cheat. The reply marks what it leaves open, and the next parcel asks about those in detail. A node cannot prove that a hand-in was refused, so verdicts are the one part that a liar can leave out of a reply. That delays only such a receipt.

## Measured

On four busy cores, with seven node processes, other devices trading, and two nodes killed on the way, 200 parcels took 17 s, in one run of `TestLong_TwoHundredParcelsArriveWhileNodesDie`.
