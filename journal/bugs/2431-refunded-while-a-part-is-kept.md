Status: fixed

Found by: a model that tested the clients.

# 2431: A bill is refunded while the shop keeps a customer's part

**How it showed.** Ada paid 6.00 of a bill of 10.00. Cy paid all of it by mistake, and was paid back. The bill was then `refunded`, though the shop had 6.00 and was owed 4.00.

**Cause.** A bill was refunded once its refunds reached what it asked, whatever was kept.

**Fix.** The bill notes a whole payment that is paid back while it keeps a part, and stays `partial` for as long as it keeps one. A part that comes only after the refund still leaves it `refunded`. At first this opened a paid bill if a discount had been taken for a refund of the excess, so each new refund now decides afresh which were of the excess.

**Cost.** Each of a bill's payments takes two more bytes.

**Test.** The transcript "A bill is not refunded while the shop keeps a part that it had before it paid another's whole payment back".
