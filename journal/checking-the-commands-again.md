# Checking the commands again

A model that had written none of the product ran `checks/commands` after the sync was rebuilt, read three changes to the checks, and added what was missing.
The product was d6857fc6, except where a run says that it had the fix of 3940. Three to five runs shared eight cores, on a machine whose load was 60 to 115.

## Every run

| Check | Seed | Seconds | Outcome |
|---|---|---|---|
| `upgrade`, from 1.0.0, 2.0.0 and 3.0.0 | 5400202 | 54, 204, 220 | Held. |
| `business` | 5400202 | 306 | Held. |
| `run.py`, for orders | 5400202 | 283 | Held. |
| `losses` | 5400202 | 222 | Held. |
| `tills` | 5400202 | 282 | Held. |
| `rebuilt` | 5400202 | 988 | Held. |
| `parcels`, as it was | 5400202 | 154 | **Failed**: no liar gave a reply, and three replies' grants were 2 to 3 s too long. |
| `parcels`, the three new stories | 5400212 | 107 | Held. |
| `parcels`, while its liars were mended | 5400213, twice | 244, 244 | **Failed**: still no liar gave a reply. |
| `parcels` | 5400202, 5400203, 5400204 | 216, 234, 239 | Held. |
| `parcels` | 5400205 | 245 | **Failed**: [bug 3940](bugs/3940-a-second-try-at-a-new-secret-was-refused.md). |
| `parcels`, with the fix | 5400205 | 333 | Held. |
| `disputes`, two drafts | 5400211 | 139, 114 | **Failed**, by its own wrong guesses. |
| `disputes` | 5400211, 5400204 | 139, 148 | Held. |
| `disputes` | 5400203 | 157 | **Failed**, by a third wrong guess. |
| `disputes`, with a forged signature | 5400203; and before that change, 5400205 | 231, 204 | Held. |
| `disputes`, on a build with bugs 3300 and 3301 planted | 5400215 | 144 | Failed, as it should. A forgery crashed on that record; once mended, the rules named both bugs in it. |
| the protocol's check, with `member_floods` alone | 5400214 | 154 | Held. |
| `rebuilt` | 5400203 | 926 | **Failed**, by a limit of its own. |
| `business`, its firms alone, with the new limit and the fix | 5400206 | 122 | Held. |
| `rebuilt`, with the new limit and the fix, on quieter cores | 5400203 | 652 | Held. |

## What failed, and why

**The liars told no lie about a reply.** A step had been dropped from the delivery, so the reply's became the third, and the liars still waited for the fourth. We first guessed that carriers avoid them, and had the honest nodes hold back until a liar is asked. That alone changed nothing. It stays, since it makes every lie certain to come.

**Grants that were too long.** Two carriers were under way. One's parcel won a grant 20 s after it was packed, and the other's reply told of it. The device had forgotten that request, and dated the grant as the ledger did. That is the rule since [bug 3750](bugs/3750-an-old-reply-aged-a-new-grant.md), and no grant outlives the ledger's by it.
The check now allows the later date only while another, forgotten request of that device was on its way, and only up to its answer. That applied to 49 of the 1,350 replies that four runs opened. This is looser than the old rule, and needs a second reader.

**The limit in `rebuilt`.** A firm ends by repeating every name, and all of that had 240 s. A long run has some 2,000 names. All 3,236 commands in those 240 s were answered at once and rightly, the slowest in 3.3 s. Each repeat now has 30 s, and the accounts take theirs side by side. This needs a second reader too.
Most of that check's time is the five nodes' fetching of history, which is paced, and took 75 to 139 s each.

**Wrong guesses in `disputes`.**

- The cooperative cannot make good a sale behind a gap, though the till says that it *waits*. Only its payer can be charged. The cooperative's case now has a spend that waits in the ledger.
- A device that reaches no node asks for a link's amount, and a damaged header gives `newer_version`.
- Devices that race seldom see `pledged`, so one pledge is now held up on purpose.
- A slip passes a receipt number's two check digits one time in 256. They are now mended, so that the ledger itself must refuse the signature.

## The second reading

| Change | Verdict |
|---|---|
| 4b72619b counted another parcel's reply as an old one, and cleared all the lies in one forgery. | It was looser, since a carrier sees through such a reply by its cover. It is now a lie of its own, a true old reply is demanded, and each lie has its forgery. |
| db3ac4df excused `not_owed` for an unsigned order on a number that the log has not passed. | The excuse is just the rule of version 4. But nothing demanded that refusal, or recouped anything. `disputes` does both, though not for a device that is already barred. |
| 7a4d1ceb left syncs that may be cut out of `member_floods`. | It was as strict as before for the other kinds, but would not have seen the new kind escape its budget. The measured window now has all three. |
