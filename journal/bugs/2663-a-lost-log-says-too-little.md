Status: fixed

Found by: a model that checked the device's storage against its promises.

# 2663: A damaged log did not say what was affected, and a wallet took a lost one for none

**How it showed.** `corrupt_log` said only to add a new device. The wallet said that its records and the cooperative's did not agree, which was untrue. By reading, a wallet whose log had lost its head, or was gone, offered to join as a new one.

**Cause.** The wallet shared one message among five refusals. A list with no head counted as empty if none of its records could be decrypted, and they are bound to their numbers.

**Fix.** Both messages name unconfirmed payments and receipts, bills and standing orders. A list with no head is damaged if it has any record, or [a trace](2660-a-log-that-is-put-back-alone.md).

**Cost.** None.

**Tests.** `TestLong_RandomDamageToTheLogIsNoticedAndGivesNoNumberTwice`, in `member`, and `TestLong_AWalletWhoseLogIsPutBackOrGoneSaysSoAndPaysNoMore`, in `web`.
