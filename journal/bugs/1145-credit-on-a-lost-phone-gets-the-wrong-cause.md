Status: fixed

Found by: a model that used the real programs as a member or a steward would.

# 1145: Credit on a lost phone is blamed on something else

**How it shows.** With all the credit on a lost phone, three screens sent the member to "your other devices", or blamed the limit. That phone, once found, showed an old balance and promised newer payments with signal.

**Cause.** The screens lumped tied-up credit with other devices', or left it out. A lost device may not read its account, which looked like a sync in a rush.

**Fix.** Each screen, and `sync` and `pay`, names credit that is tied up, and a cap, as causes of their own. A lost device shows no balance, and says why.

**Test.** `TestLong_CreditOnALostPhoneIsCalledTiedUpAndThatPhoneShowsNoOldBalance` and `TestCreditOnALostDeviceIsGivenAsTheCause`.
