Status: open

Found by: the model that fixed [2071](2071-a-loss-revives-lost-devices.md).

# 2451: After a loss, a thief is back until a witness syncs

An accepted loss takes the report of a stolen phone, or a change of recovery key. The thief's key then works until a device that had seen the change syncs, and what the thief does meanwhile stands. This is beyond the fault model.

**Why no fix exists for that time.** Until a witness comes, the ledger holds just what it would if the phone had never been stolen. It could stop the thief only by stopping every member, and the thief's keys could lift that stop as well as the member's.

**More cases.**

- The witness's own sync wins a refill before it restores a pause. It learns of the loss only in that sync, and no fix has been tried.
- A lost cap gets only the notice `undone`. Restoring the lowest cap that any witness showed was built and taken out, since an older witness then blocked a phone whose cap had been lifted.
- If the recovery leaves out a node that signed the witness, the device only warns its member. Believing such nodes would let whoever has three discarded disks take any account.
- A lost suspension is not restored. Only the suspended member's own devices have a witness of it, so the stewards must order it again.

**Test.** `TestAStolenDeviceWinsNothingAfterALossThoughItIsTheFirstToSync`, which is expected to fail.
