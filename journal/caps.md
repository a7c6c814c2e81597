# What a cap bounds

A cap used to bound a device's escrow. A phone capped at 20.00 took 1,000.00 in a second, by syncing 50 times.

| Rule | The most that a thief takes in 24 hours |
|---|---|
| Escrow is at most the cap | the account's free credit |
| At most the cap is granted in a calendar day | three caps: what the phone carried, and a refill on each side of midnight |
| At most the cap is granted in any 24 hours | two caps. A surrender also uses up the day, unless it is credited back. |
| **Escrow, plus the spends confirmed in the last 24 hours, is at most the cap** | one cap |

Take any 24 hours, and the last refill in them. Each payment of those hours had either been confirmed by then, less than a
day before, or came from the escrow that the refill left. Give-backs and surrenders do not enter into it.

**The cost.** An entry's time is the device's word, so a spend counts from when it is *confirmed*. A capped phone that
spent 15.00 of 20.00 over a week offline comes away from its sync with 5.00, and gets the rest a day later. We chose the
bound that a parent would expect from the word.

**The details.** Spends are added up in slots of four hours, so one may count for up to 28 hours, and never for less than
24. A spend that bounces counts too ([bug 770](bugs/770-a-bounce-does-not-count-against-a-cap.md)). Every device that has paid has slots ([bug 313](bugs/313-cap-forgets-the-day.md)). As with [grants](lost-devices.md), the day starts at the next block whose
time is later: after an outage a block's own time is days old, and the day would be over at once. What a device carries
when a cap is first set or lowered is beyond the ledger's reach; an honest one gives the excess back at its next sync, and [no grant is renewed above its cap](bugs/344-a-grant-is-renewed-above-its-cap.md).
