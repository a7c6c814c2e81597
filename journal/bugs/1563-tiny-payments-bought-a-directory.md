Status: fixed

Found by: [the review of what businesses use](../review-of-business.md).

# 1563: tiny payments bought a directory

**How it showed.** A statement named every payee, so one batch of 0.01 payments bought 20,000 names for 200.00, while checks of names were held to a few a day.

**Fix.** The ledger counts each account's small payments, and too many tell no names. [Names](../names.md#names-that-payments-tell) has the options, and what this costs honest members.

**Test.** `TestTinyPaymentsBuyNoDirectory` in `internal/ledger`.
