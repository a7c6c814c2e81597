Status: fixed

Found by: a model that tested the clients.

# 2436: A link with no wallet's address is paid though it is cut short

**How it showed.** A link for 240.00 that was cut in its amount paid 24.00. One that was cut before its reference paid 240.00, and left the bill open.

**Cause.** Only the wallet's address marked the start of a link, so without one a cut link was a valid printed code.

**Fix.** Such a link has `link=1` as its first option, and is refused without its ending.

**Cost.** It is seven bytes longer. The mark guards only the links that this build makes and reads. Earlier releases skip it.

**Test.** `TestALinkWithNoWalletsAddressIsReadWholeOrNotAtAll`.
