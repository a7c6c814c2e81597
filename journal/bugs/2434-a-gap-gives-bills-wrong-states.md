Status: fixed

Found by: a model that tested the clients.

# 2434: A till that has missed many lines gives bills wrong states

**How it showed.** A staff till was stopped during 300 sales, while the owner refunded from another device. One bill then was `confirmed` with 6.00 of 10.00 kept, a paid one was `partial`, and a third was briefly `refunded`.

**Cause.** A gap is filled from its newest line down, and a bill took what it had heard first to have happened first.

**Fix.** While a gap may have lines of a bill, the table holds that bill's later parts and refunds, and then lists them together. A whole payment that has no refund is never held, and nor is one whose receipt the till has.

**Cost.** A bill in parts, or with a refund, is not brought up to date until the gap is filled back to its date. `bills` says `behind` meanwhile.

**Test.** The transcript "A till that has missed many lines judges its bills in the ledger's order".
