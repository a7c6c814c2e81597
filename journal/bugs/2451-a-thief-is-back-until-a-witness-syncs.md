Status: limit

Found by: the model that fixed [2071](2071-a-loss-revives-lost-devices.md).

# 2451: After a loss, a thief is back until a witness syncs

An accepted loss takes the report of a stolen phone, or a change of recovery key. The thief's key then works until a device that had seen the change syncs, and what the thief does meanwhile stands. This is beyond the fault model.

**Why no fix exists for that time.** Until a witness comes, the ledger holds just what it would if the phone had never been stolen. It could stop the thief only by stopping every member, and the thief's keys could lift that stop as well as the member's.

**More cases.**

- The witness's first request may be signed before it knows of the loss, so the ledger renews the grant that it had.
- A lost cap gets only the notice `undone`. Restoring the lowest cap that any witness showed was built and taken out, since an older witness then blocked a phone whose cap had been lifted.
- If the recovery leaves out a node that signed the witness, the device only warns its member. Believing such nodes would let whoever has three discarded disks take any account.
- A lost suspension is not restored. Only the suspended member's own devices have a witness of it, so the stewards must order it again.

**What is fixed.** The argument does not cover the witness itself. A device that had seen a pause won a full refill before it restored the pause, and `pay --fetch` never restored it.
Such a device now takes back its request before it adopts the answer, so it gains no credit even if signal is lost there. It shows its witness once its log is confirmed, and then asks again.
Restoring the pause first would hold up the payees of a grant that was lost too. The cost is one more order and one more request, for a device that last saw its account paused before a loss.
At first that left standing a notice that the pause was undone, which a model that tested it found: see `TestTheNoticeOfALostPauseIsTakenBackOnceThatIsRestored`.

**Second reader.** The argument holds for the time before a witness comes. The cap and the suspension are not shown to be impossible. A witness could carry both, but a cap needs a rule by which a later witness outranks an earlier one, as the recovery key has. That was not built.

**Tests.** `TestAStolenDeviceWinsNothingAfterALossThoughItIsTheFirstToSync` is expected to fail. `TestADeviceThatSawAPauseWinsNoCreditFromTheLossOfIt`, `TestAWitnessOfAPauseThatLosesSignalBeforeItRestoresThatHasNoMoreCredit` and `TestAPauseThatWasEndedSinceALossKeepsNoCreditFromItsWitness` pass.
