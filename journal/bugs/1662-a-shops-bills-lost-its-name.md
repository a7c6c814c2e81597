Status: fixed

Found by: [the second review of what businesses use](../review-of-business.md#the-second-review).

# 1662: a shop's bills lost its name

**How it showed.** After the stewards corrected a shop's name, `serve` made bills that proved no name, until its next refill about five minutes later. Reading the account dropped the old card, and only a refill fetched a new one.

**Fix.** The service's reads fetch the card too.

**Test.** `TestAShopsBillsCarryItsNameOnceThatIsCorrected` in `e2e`.
