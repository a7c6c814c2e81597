# A market day: the first screen, the till and the words

A reviewer used the wallet at 84d5379 as a new member and as a stallholder. A member 270.37 in debt saw only "60.00 credits". A stall that had
taken 265.37 with no signal saw 0.00. History ended at 200 rows, a sale took seven taps, and there were 108 different warnings and states.

## The first screen
The old screen showed the grant alone, which is the one number that moves when nobody has paid. The balance is now the large figure, and the
places where the credit is are listed under it, so a move from one line to another explains itself.

We first took the free credit from the last view of the account. The lines then did not add up in two cases: an expired grant was on none of them,
and a refill in a rush, which reads no view, was on two. The free credit is now whatever the other lines leave of the balance plus the limit.

## The whole history
A sync brings at most 200 lines, so that a reconnect stays small. These options were weighed, and only the last was built:

| Option | Why not, or what it costs |
|---|---|
| One list, read whole | Decoding takes 30 µs a line in the browser. The busiest stall would add 0.6 s to every start for each day of trade. |
| Fetch it again from the oldest line, by a cursor | No gaps to track, but every line travels twice, and a new till has today's takings only after all earlier years. |
| **The newest lines in one record, older ones in pages, and a gap noted where the news overflowed** | No traffic at all for a member who syncs now and then. A gap is filled by a later sync, not by the one that may be part of a crowd. |

Each page notes its latest time, since payers' clocks put a statement out of order. So a day's takings read only the pages that can matter.
With 20,000 sales in a day they still take 0.6 s, so past 1,000 sales the amount pad stops showing the running total.

A test that mixes syncs and fills at random at once found 1,250 lines kept twice. The fault was in the test ledger, whose cursor counted from the
newest line; a node's does not. Three bugs planted in the gaps' arithmetic each fail it.

## Two taps
Request, "now scan", "next customer" is three. We could have dropped the last by going on after a few seconds, but a verdict that leaves by itself is
missed by a stallholder who is wrapping a loaf. So the camera runs beside the request, and the middle tap went.

To notice a payment, the till reads the balance every two seconds and syncs only when it has moved. A sync each time would be a command for the whole committee.

**Noticing opened a hole.** The payer is left with a receipt that the till has never seen, and could show it for a second loaf. The till now remembers the
last 200 sales that it noticed, and looks through its whole history for any receipt that is over ten minutes old. Likewise, a doubted receipt turns good on the
screen only if the confirmed payment has its amount, time and request, since a forgery can borrow a real payment's number.

## Words
There was one message for each code, so every new code added one, and many named a cause with no remedy. A table now maps the codes to 47 problems. Nine ways for
a receipt to be bad are one message, since the stallholder does the same about each. Where only a steward can help, the message quotes the code.
Beside those are 14 warnings that belong to one screen each, four labels for a payment and six for the link: 71 warnings and states in all, against 108. A dozen more notices only inform.

| Members stumbled on | Now |
|---|---|
| carries, "Carry this much" | has, "Credit on this device" |
| Saved, Pending, Refused | On its way, Not checked, Not paid |
| retire | remove |
| held | tied up |
| "no credit free" | "You are at your credit limit, until someone pays you" |

No member has tried the new words yet.

## Languages
A language is a JavaScript module, whose messages are strings or small functions, with the browser's `Intl` for plurals, numbers and dates. A message
format would suit translators' tools better, but needs a parser in the first load, and the wallet has no bundler.

The tests make up a language by writing the English in Arabic letters with doubled vowels. It found three screens that overflowed, two of them as much through
a five-digit amount as through long words. Only looking found that the Spanish for "until Tue" is "hasta el mar", until the sea. axe found nothing; a planted image with no name fails it.

## The member's review
A reviewer who had written none of this made whole journeys at 56c8084, on a small screen and poor links. It found no broken promise, seven ways in which an
honest member was misled or blocked, and some smaller points.

| Found | Now |
|---|---|
| *Cancel* left the screen, but a payment that was waiting for credit was still made | leaving calls it off |
| A member who had lost the sheet could not use a second invitation on the phone in hand | the ledger lets a device that is in use accept one |
| A good sheet given to the button for invitations was called expired, and the reverse | the wallet asks the committee which it is |
| A till for staff offered two orders that it may not give | one asks for the sheet, and the other is gone |
| A stall with no signal was told to wait for a confirmation that it could not see | it is warned before the payer pays |
| The camera ignored a sheet after one failure for want of signal | it tries again |
| One receipt for a printed code is good at two tills | only [one till](#which-till-takes-a-receipt) calls it good |

Two of these came from giving many refusals one message: `not_allowed` had causes that the message did not name. We removed the causes, and kept the one message.
The reviewer did not reach passkeys, installing, expiry or Firefox.

## The second member's review
Another reviewer used the wallet at bb149ea. It found no broken promise, and nine ways in which an honest member was misled or blocked.

| Found | Now |
|---|---|
| Opening a used invitation again offered a new sheet, and then said to ask for a new invitation, which reports the other devices lost | the wallet first asks the committee whether the invitation is open |
| An advance came on a routine sync, and looked like the member's own money | the first screen shows what is owed to the reserve, and the wallet says that it lends by itself |
| An owner's terms did not reach the staff till | the screen says to set them on each till |
| A payer's wrong date dropped a sale from the day's takings | [the till dates it](#the-day-of-a-sale) |
| A member with neither passkey nor sheet was told to ask for one invitation after another | the wallet can be erased, after a warning and a tick |
| A staff till that was reported lost said nothing on its pad | the pad says so |
| "Pay from there" named a device with too little, and a payment that fitted was "looking for the rest" | each has its own words |
| A right-to-left name scrambled the date on the till's verdict | names are isolated wherever they are looked up |
| "Your main device has most of your credit" was false beside four idle devices | the words promise only a larger share |
| An amount broke across lines beside a long label | it moves whole to the next line |

## Which till takes a receipt
Tills cannot talk to each other, so each receipt must belong to one of them. A printed code now names its till, and the payer copies that into the reference.
That alone was not enough, since a payer can type the account's number instead. Giving all such receipts to the main device alone was not either, since a till for staff is never the main one.
So we use both rules. The price is a warning when an honest payer types the number and shows the receipt to another device.

At first the main device inherited the receipts of a till that was gone, so that a printed code outlasted its till. But then a receipt was good at the till and, once that was removed, at the main device too,
while a till that was added again could not take its own code. Passing them to the replacement instead needs the ledger to remember who replaced whom, and the heir still cannot know what was taken.
So nobody inherits, and the screens say to print again. Refunds were good at any device, which let a payer mark a payment as one; they now belong to the device that paid.

## The day of a sale
The ledger's time alone would put a day of offline sales on the day when signal came back. Correcting the payer's clock from the ledger's would misdate honest payments after a stale block.
So the till notes its own time, and only when the payer's is over ten minutes away. Other devices use the ledger's time when the payer's is later than that, or two lifetimes of a grant earlier.
On them, a date that is a few days slow still looks like a payment that waited for signal.

## The third member's review
A third reviewer, at 18edfc0, found no broken promise, three ways to mislead an honest member, and one for a payer to cheat. A barred device and a processor slowed six times held.
Each fix has a test that failed before it.

| Found | Now |
|---|---|
| On a second device, a used invitation said to ask for another, which silently reported the first phone lost | it points to the sheet, and joining by invitation warns |
| A payer of part of a printed price was promised a code for the rest | the payer is told that the till will not add it up |
| A bill in parts beyond the terms never turned good | it does once its parts are confirmed |
| A printed code's receipt beyond the terms turned good at two tills | being another till's comes first |
| A tab that was open when a lock was set stayed unlocked until it synced | it takes in the lock at once |
| The note "4 pies @50" looked like the mark of a till | the mark is `@till` |

Left as they are: a bill in two parts counts as two sales; a receipt that belongs to another till is in this one's takings too, since those are the whole account's;
and the till shows a part of a printed price as a good payment of that smaller amount. No reviewer has reached real installing, Safari or a phone.

## The fourth member's review
A fourth reviewer found no broken promise: 0 of [class A](reviews.md), 10 of B, 0 of C and 1 of D. It went on where the others had stopped, with what stewards do to an account, and with old sheets and tills.
Each fix has a test that failed before it.

| Found | Now |
|---|---|
| A lowered limit was never shown, and a closed account seemed to have credit | the wallet shows the limit that was set, and the balance above which credit returns |
| "209.13 moved" from a device that had 99.85, for a reason that fitted only several devices | the notice, which sums several moves, has no amount, and its reason names the limit |
| "Pay a part from each" when all devices together had too little | it says what the limit allows |
| A closed account's staff till said nothing | it reads that off the account, since its syncs say only `receive_only` |
| Make-good refused the number that the till showed; afterwards the sale still said to tell a steward, and *Today* left it out | one form of number; the sale says that it was made good, and that money counts |
| A printed code's receipt was good on its till and then, once that was removed, on the main device; a till that was added again doubted its own code | [nobody inherits](#which-till-takes-a-receipt), and the screens say to print again |
| A refunded payment's receipt was good | a refund, like age, shows that it is not new |
| A request's note was missing on other devices | it still is, since the reference has no room for it, but the screens say so |
| Two devices with no signal each refunded one payment | they still can, but the form warns, and the payment shows the excess |
| A locked device called the current sheet replaced | it asks for the older one |
| A replaced sheet led to the form for invitations | an open invitation is refused with a code of its own, so the two can be told apart |

No wallet could tell that last pair apart by itself. Trusting the button that was pressed would undo a fix of the first review, and letting an invitation read its account's name would widen what a stolen letter can do.
