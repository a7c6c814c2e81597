Status: fixed

Found by: a model that tested the clients.

# 2222: A bill is `refunded` while the shop keeps most of it

**How it showed.** A bill of 100.00 was paid as 60.00 and 40.00, and again whole. The shop refunded the excess, and later the 40.00. The bill was `refunded`.

**Cause.** The refund of the excess counted towards paying the bill back.

**Fix.** When a refund comes, the largest refunds that fit in the excess are taken to be refunds of that. A first try did so at every change, which turned an old discount into one as soon as a second payment came.

**Cost.** None was seen.

**Tests.** The transcripts "The refund of an excess does not count towards paying a bill back" and "Nor does the refund of a sale that has since been paid again".
