# Names, and stopped devices

## The problem

A request carried whatever name its maker liked, so anyone could pose as the bakery, and customers were only numbers. A till also took the receipts
of a device that the committee had barred or been told was stolen, for up to the two weeks that its grant had left.

## Names

| For | Option | Bytes in the code | Cost to the committee |
|---|---|---|---|
| a receipt | **the name in the standing, under the grant's proof** | the name | one row read for each sync |
| a receipt | a card of its own | 197 more, and the name | none |
| a request | the payee's own grant, with its proof | 550 to 950, by the sizes of its parts | none |
| a request | **a card: f+1 signatures of the account and its name** | 197, and the name | one read in a device's life |

We first meant to use the grant for both, as one mechanism. But a request would have needed several frames, a printed one a very dense symbol, and every passer-by could have
read the stall's allowance. A name never changes, so one honest signature proves it, and f+1 nodes sign every answer anyway. They sign this one without
the query's hash, which saves 32 bytes. A request is now about 400 characters, where it was 130; a longer name or a note takes it from one QR code to a few frames.

Three keys of a committee can thus forge a name, where a grant takes five. A card therefore ends a year after its committee does. Ending it at once would
take the name off every printed code at each change of nodes. For the same reason a till keeps its old card for one grant's lifetime, until every payer knows the new committee.

A stall also wants the names of those who paid a printed code and showed no receipt. A query for any account's name would have been a directory of all members. So a
statement names only the accounts in its own lines, and an update leaves the names out in a rush.

With `reconnect.json` at a hundredth of its size, in 18 s, every device is a till. These are single runs on one busy machine, with an empty list of stopped devices.

| | Bytes down, for each device | Refilled, p99 | Informed, p99 | The nodes' CPU |
|---|---|---|---|---|
| Tills ask for names and the list | 12,518 | 207 ms | 315 ms | 203 s |
| They do not | 11,092 | 205 ms | 317 ms | 203 s |

## Names of 64 letters

The limit was 64 bytes, which stopped an import at a name of 22 Thai or 33 Russian letters. Release 1.0.0 refuses to decode a longer text, and a name is in every standing, so in every receipt.

| Option | A till of 1.0.0 | Cost |
|---|---|---|
| a longer name in the standing | cannot read the receipt, and that member's own old wallet cannot sync | |
| only the start of the name in the standing | works | no till ever shows the whole name |
| **the start in the standing, and the rest in an odd field of the result** | works, and shows the start | the rest of the name, and 5 or 6 bytes |

The names in an update could have gone into its extension in the same way, but that holds 4 KB, and an update may name 2,000 accounts. So the asker says that it reads long texts.
A card has one name. Signing both would add 197 bytes to every request, so an old payer sees only the number of a payee whose name is long and whose wallet is new.

The ledger's rule is in bytes. Counting letters needs Unicode's tables, which differ between releases of Go, and two nodes must never differ about an order.
Stewards and nodes keep 64 bytes, since their names are in handovers, which every old wallet must follow.

## Checking a typed name

A number's check digits catch a slip, but not a wrong number on a forged bill. The payer can now ask whether a number has a name. The answer is only yes or no, and has a quota, since numbers run in sequence.

| The quota is kept | For | Against |
|---|---|---|
| in the ledger, and a check is an order | one exact count, which outlasts restarts | Every check takes a block, and stays in the archive. Matching needs Unicode's tables, which would then be a rule of consensus. |
| by each node that signs the answer | fewer answers in all | A liar could use up any member's quota at every node, since peers co-sign without the caller's signature. |
| **by the node that is asked, in memory** | no state, and one round trip | With seven nodes it is up to 28 and not one figure, and a restart renews a node's four. |

At 28 a day, trying one name against 300,000 numbers takes one account 29 years. A check took 0.03 s from the command line, on loopback with 300,000 accounts. Paying 0.01 to a number already tells its name, but the payee sees that.
Banks also answer "close match" and show the true name. We do not, since that turns a common first name into a way of reading names. One word of several is no match, for the same reason.

## Names that payments tell

Release 1.0.0 said that paying an account tells its name, and a loop of 0.01 payments could already buy a directory. A batch made that quick, and the quota on checks made it matter ([1563](bugs/1563-tiny-payments-bought-a-directory.md)). Only the last option was built.

| Option | Against |
|---|---|
| Hide the names of a batch's payees in the device | A loop, or another client, gets round it. |
| Name only those who have paid the account | A member's second device, and the bookkeeper, would see no payee's name. |
| Let no small payment tell a name | They would see none for a fare or a loaf. |
| Count the names that each node tells | Several nodes must sign the same answer. |
| Look up in the index how many payments came before each line | It adds reads of the disk to every update. |
| **Count each account's small payments in the ledger** | It takes 24 bytes for each account, and one comparison for each spend. |

The first design, at 3ce47679, gave 20 names a day for payments below 10.00, and hid the names of all earlier small payments after one too many. It took any member who had been some days without signal for a harvester ([1660](bugs/1660-a-member-without-signal-lost-payees-names.md)). Again only the last option was built.

| Option | Against |
|---|---|
| Allow 500 at once, as many as a device may carry | Every account could buy 500 names for 5.00. |
| Let large payments earn names for small ones | Two members could pass the same money to and fro. |
| Spare a payment whose reference names one of the payee's devices | Devices' numbers can be guessed, and the answer would tell whose each is. A typed payment names none. |
| **Count only payments below 1.00, and each payee once in a sync** | A name beyond the allowance costs 1.00, where it cost 10.00. |

A credit limit of 500.00 thus buys 500 names, and all 300,000 cost 300,000.00. In release 1.0.0 they cost 3,000.00.
The ledger remembers the first and the last height at which an account paid too many, and only payments below 1.00 between those tell no name. Two kinds of honest member can still meet that: one who pays a dividend of cents to many, and one who has over 20 payments below 1.00 confirmed singly in a day.
Devices keep the names that they already have, and a request still carries its own. Both figures are guesses, and are not in the bylaws.

## The list

It lists a barred or lost device only while that device's last grant could still pass. `BenchmarkStoppedSince` assumes that each of 900,000 devices is lost or
replaced every three years; no cooperative's own figure was to be had.

| The till last heard | Devices | Bytes | Time at each of three nodes |
|---|---|---|---|
| an hour ago | 35 | 88 | 1 µs |
| a day ago | 822 | 1,554 | 12 µs |
| three days ago | 2,464 | 4,205 | 87 µs |
| never | 10,261 | 12,683 | 1 ms |

A Bloom filter of that size, ten bits for each device, would accuse one honest payer in a hundred, and could not be sent as a difference. Sorted gaps are exact, and no larger.
The list travels in the update, which f+1 nodes sign already, after the refill. It adds seven bytes to the query, and no signature or round trip.

Its cursor is a time. A place in the ledger's list would be shorter, but would mean something else after an accepted loss of blocks.

Sending it to all 200,000 devices of a reconnect would add 840 MB. So only a device that takes payments asks. Our first rule, one that has made a request or kept a receipt,
left a new stall unguarded on its first day with no signal. The wallet now also asks unless its member has only ever paid.

## Terms

"The most that I take unconfirmed" could have been a flat refusal, but a payer with signal can have a payment confirmed in a second. So both terms are one rule at the payer, on the age
of its grant: above the amount, it must be under a minute. The remedy is then always the same, and the wallet tries it by itself. The till does not rely on the payer, and keeps
a receipt that is outside its terms as pending. It cannot refuse one, since the payer has been charged.
