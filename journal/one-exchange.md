# A sync as one exchange

## The problem

A sync had four ways in: `Reconnect`, `Client.Refresh`, `Account.Refresh` and `Settle`. The first took eleven options, and each layer above it set some from the device's table, so the wallet and the lab each had a copy of that logic.
Calls to the network and writes to the device were mixed throughout. One update went into the device in five operations (`Saw`, `Learn`, `KeepStopped`, `Settle` and, at the very end, `Keep`). Between the last two, a receipt that had been paid was neither arriving nor in the balance.

## The design

[device.md](../docs/device.md#a-sync) describes it. The exchange holds a device and a function that answers requests. It holds no client, context or clock. `Client.Send` holds no device.
Every request goes through `exchange.ask`, which is where the device learns of handovers. Each answer is applied under the epoch in which its reading began, and the device refuses it if a loss has been accepted since.

| Option | Why not |
|---|---|
| One request and one answer for the whole sync | Each offer is signed on what the last answer made durable, and what is handed in depends on the fates. A sync takes two to any number of round trips. |
| A state machine whose caller loops over `Next` and `Apply` | Hand-ins go to sixteen payers side by side, each with steps of its own. In lockstep, one slow answer would hold up the other fifteen. The loops for a refill would also each become several named states. This was reasoned, and not built. |
| Sequential code that is given `send` | Taken. The caller still does all the I/O and tells the time, and a test can read the requests as a list. |

## What changed in behaviour

- Each update's lines are kept with its fates, and not at the end. A sync that is cut off keeps all that it has read.
- A till with more receipts than one update holds asks for lines only with the last, since an earlier balance may count receipts that it has yet to ask about.
- A `Light` device now keeps its account too, so the stories cover that path.

## Wrong guesses

- Keeping the news earlier would also have trimmed the log earlier, before the device had asked whether its own payments had bounced. So the log now keeps a spend that is in doubt when an update is applied.
- We expected fewer lines. `Request`, `Answer` and `Send` cost about what the wrappers and options saved.
