Status: fixed

Found by: not recorded. It showed in a test of the wallet.

# 721: A name card that retired keys had forged renamed an account in the wallet

**How it showed.** In a test, a wallet that knew of a handover scanned a request whose card three of the old keys had signed. It saved the name, and showed it when the account's number was typed later. A card also replaced a name that the wallet had.

**Cause.** A card outlasts its committee by a year, so that a printed code keeps its name. [SECURITY.md](../../SECURITY.md) allows such keys to forge a name on a request for that long, but the wallet saved it with no end, for all its screens.

**Fix.** A card of a committee that is known to have retired names only the request that it is on. No card replaces a name that the wallet has, which is shown in its place. The command line saves no name from a card, and is unchanged.

**Tests.** `TestARetiredCommitteesNameCardNamesOnlyTheRequestThatItIsOn`, `TestANameCardCannotRenameAnAccountThatTheWalletKnows`. Both fail without the fix.

**Cost.** A payment to a code that was printed before a handover may be listed by its account's number alone. A wallet that has not heard of a handover saves a first name from that committee's card, until it hears.

**Second reader.** Both tests failed without the fix. A name that was forged before the wallet heard of the handover stayed for good, which is [800](800-a-forged-name-outlasted-its-committee.md).
