# Stories

## The problem

Some 700 checked runs had missed a payee told "confirmed" for money that never came, and a sync that shrank a grant by failing. The
lab has real time, so no grant of two weeks expires in it and no clock is put right. The ledger's model tries every order of a few
steps, but has no client and no till. The defects lay between the parts, in stories of five or ten steps.

## The choices

| Question | Chosen | Instead of |
|---|---|---|
| What does the model predict? | Bounds: what a device had, less what it paid, is a floor. It reads each grant's size off the screen. | Exact figures, which would copy the sizing and break with each tuning. |
| Where is a sync cut? | At the nth message or the nth write, whatever that is. | Named stages, which would tie the test to today's calls. |
| How is a screen read? | From a copy of the storage, which also tries a crash after every step. | From the device, which would then see every setting of its clock, as a phone in a drawer does not. |
| How is a story drawn? | Each seed leaves out some kinds of step and favours others. | Even odds. |
| How is one shrunk? | Each step has its own dice, so steps can be left out one by one. | Nothing: a story is too long to read. |

At first two stories in 200 had a barred device, and two a bounced receipt at a till. Two steps that each tell several, a cheat's two
payments and a payment to an account about to open, made those one in four and one in six. The test fails if any of fourteen such
situations stops arising. A story takes about 70 ms.

## What they found

Three [bugs](bugs.md#a-restored-backup-called-a-payment-refused-that-its-payee-had-been-paid), two of them in the first 200 stories.
The model was wrong eight times: it expected a payment made during a sync to be confirmed by it, counted a bounced payment against a
cap, did not know that a copy can learn what it is, took a clock that was right while nobody looked as seen, expected credit from a
grant that had expired on its way, judged an advance by a hold that had since been drawn on, had a flat battery revive a grant,
and counted one grant twice when two copies were given it.

One limit remains. In about one story in a hundred, a copy that [cannot tell](giving-back.md#restored-backups) that it is one gives
credit back, and so forks without paying. The model excuses that.

## Each check can fail

Each bug was planted by hand, and the 200 stories of `make test` played. The counts move a little with the sizing.

| Planted bug | Caught as | Stories |
|---|---|---|
| Asking for a refill gives something back first | `never_blocked` | 66 |
| Every forward step of the clock counts as time | `never_blocked` | 27 |
| A grant lasts a thousandth too long | `refuses_expired` | 35 |
| A device can pay one unit too much | `within_grant` | 200 |
| A device takes nine tenths of its grant | `no_credit_lost` | 200 |
| Short records are not written | `saved_is_durable` | 163 |
| A bounce is confirmed at the till; at the payer | `confirmed_is_paid` | 30; 113 |
| A copy calls all of its unconfirmed payments refused | `refused_is_unpaid` | 17 |
| A receipt older than the account is called good | `good_is_paid` | 26 |
| A till refuses an expired receipt; one from an unknown committee | `charged_and_refused` | 27; 14 |
| A till doubts any grant over a week old | `receipts_judged` | 13 |
| A receipt is taken twice; a single request is paid twice | `receipt_once`; `request_once` | 36; 48 |
| A cap bounds only escrow; its day is a tenth short | `cap` | 62; 2 |
| A lost device keeps its grant; is refilled | `lost_stops` | 32; 45 |
| A request from below the tip wins; a known backup gives back | `backup_harmless` | 2; 7 |
| A fork goes to one node only; and is then given up | `all_settles`; `fork_proved` | 3; 3 |
| A routine sync never hands in | `all_settles` | 20 |
| One node's word is believed; a confirmation is not verified | `true_reads`; `no_credit_lost` | 96; 27 |
| A held grant is not asked for again | `no_false_refusal` | 47 |
| An old sync is taken for a fork | `never_framed` | 68 |
| A grant is held early; dated by a stale block; advanced early | `no_early_reclaim` | 97; 10; 10 |
| A lowered limit is ignored; a limit is set one too high | `within_limit` | 41; 28 |
| The payer is charged one unit less | `conservation` | 189 |
| A run is posted twice; loses its first entry; is forgotten | `exactly_once`; `no_gaps`; `never_reversed` | 126; 36; 38 |
| A refill takes one unit more than is free | `no_crash` | 200 |

## Twenty thousand on the table of sales

At c289e1d7, 20,000 stories from seed 7400001 took 454 s. One failed, and that was [the model's mistake](bugs/1900-the-model-forgot-a-copys-withdrawal.md).
