Status: open

Found by: a model that tested the core.

# 2203: A till for staff reads the wages that its account is paid

A member has a stall with a receive-only till, and also a job. The till's statement lists her wages, with the payer, the amount and the note. Wages that the account pays out stay hidden.

**Cause.** The nodes take every payment to the account for a sale, unless it is a refund. Nothing in an entry tells wages from a payment that a customer typed at the stall.

No fix has been built. These were considered:

| Option | The trouble |
|---|---|
| List only payments that name a till | The till would not see a typed payment whose receipt it had not scanned, so staff could not check or refund it. A standing order that pays a printed code would still show. |
| Have batches and standing orders mark their entries as private | This looks right. It takes a new field of an entry, and must not change the terms of a batch that is run again across the change of rules. A single typed payment of wages would still show. |

**Test.** `TestAStaffTillDoesNotReadWagesThatItsAccountIsPaid`.
