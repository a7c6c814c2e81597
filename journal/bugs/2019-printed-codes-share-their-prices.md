Status: fixed

Found by: the model that fixed [1083](1083-a-printed-price-is-not-checked.md).

# 2019: Printed codes with one note share their prices

**How it showed.** With codes for 6.00 and 60.00 under one note, a payment of 6.00 on the dearer code was good.

**Cause.** A payer copies only the note and the till's number into its payment.

**Fix.** The till numbers a note that it has printed with another price, as in "#2 Fare". Every released wallet copies that.

**Cost.** The note must have room for the number, and a code with a price cannot be made while the disk is full. Codes that were printed earlier are [2424](2424-old-printed-codes-share-their-prices.md).

**Test.** The transcript "Printed codes with one note are each held to their own price".
