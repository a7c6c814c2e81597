Status: fixed

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md), with the real programs.

# 2453: An old till for staff calls a refunded typed receipt good

A till for staff ran release 1.0.0 or 2.0.0, and was its account's oldest device in use. Under version 3 of the rules, it called good a typed payment that had been refunded or was old, even after a sync.

**Cause.** It knows of those only from its statement, which no longer has typed payments.

**Fix.** Both releases call a typed payment good only if they find themselves first among the devices in use, and they look again whenever they read the account.
So the same answer that withholds typed payments from such a till now lists a placeholder before it, as device 0. The till then doubts every typed receipt as `wrong_till`, just as an account's second till does.
This build leaves the placeholder out as it decodes an answer, and keeps its own narrower doubt. No block changes.

We first wrote that nothing could change what an old program does. That overlooked that the nodes tell it whose turn it is.

| Option | Why not |
|---|---|
| Show typed payments to the oldest device | It leaks the wages of every member who has replaced her phone since she added the till. |
| Refuse an old till's queries | It keeps the turn that it has, for ever under 1.0.0, and its bills would no longer be confirmed. |
| List the till after the account's other devices | A till that is the only device in use would still take an old payment for new. |
| List typed payments and their refunds with no amount | They still name the employer, and an old till takes a line that differs from its receipt for a fork. |

**Cost.** Until it is updated, such a till also doubts a typed payment that is new, which is paid all the same. It cannot tell the two apart, so `receive` says `pending` and exits with 0 for both, where it exited with 1 for a refunded one under version 2.
An old wallet lists the placeholder among the account's devices, under a name that asks for the update.

**Tests.** `TestAStaffTillIsNeverListedAsTheOldestDeviceWhileTypedPaymentsAreHiddenFromIt`, and `TestLong_AReleasedTillForStaffDoubtsATypedReceiptThatWasRefunded`, which runs both releases.
