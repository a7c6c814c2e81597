# The layers

**The problem.** `go list` showed two faults. The node imported `client`, and with it `device`, for four types, three words and two limits.
And `internal/app` imported `client`, which imports `internal/platform`, so the folder said nothing of a package's place.

## The node

| Option | Verdict |
|---|---|
| Put the shared types in `client/wire` | It has a `Reply`, a `Status` and a `Wait` already, which mean other things. Public names would have changed. |
| Put them in `protocol` | That holds what is signed, and nothing proves these. |
| **A new package, `client/transport`, with aliases in `client`** | Chosen. Every public name stays. |

`tallyline-node` still links the client, since `up`, `status` and `freeze` call nodes. No package of the node does.

## internal/

| Option | Files that name the path | Verdict |
|---|---|---|
| Move `codec`, `keyfile` and `pin` out | 139, 39 and 16 | It is not enough: `client/clienttest` imports the ledger, and the API imports `client/wire`. |
| Move all of `internal/platform` out | 360 | The same. |
| **Move `internal/app` to `app`** | 263 | Chosen. The price is that other modules can import it, though we promise them nothing. |

One rule now covers both faults, and `cmd/layers_test.go` holds it: `internal/` depends only on itself, `protocol`, `client/wire` and `client/transport`.

## What could be deleted

We expected hundreds of lines, and found about 25.

- `deadcode`, for Linux and for the browser, found no function that neither a program nor a test reaches.
- A search by types for what is never read found seven fields and a constant, once keys of maps, stored fields and public names were set aside. Two of the fields, in `device.Till`, were the last of the lobby.
  The seats that remain serve the shop's wait for news, and the door's turns ration strangers.
- `duplicates`, at five lines, found 40 pairs in the sync's code. Most are lists of imports or constants. The longest true one reads release 2's bills, and must not follow the present form.
- Each place that mentions an earlier release reads its data, serves its devices, or lets old and new nodes work together during an upgrade.
  `Client.Pay` and `Account.Refund` have no caller but tests, and stay because the manuals show them.

## The sync's code is longer than in release 3

The aim was that [one visit](one-visit.md) should leave it shorter than at 00f66016. These are lines of Go gained since then, without tests, by `git diff --numstat --no-renames`.

| Package | Lines |
|---|---|
| `client` | 1,582 |
| `client/wire`, `transport` and `dial` | 279 |
| `device` | 251 |
| `internal/api` | 253 |
| `internal/platform/door` | 143 |
| `internal/node/admission` | -17 |
| `internal/node/query` | 362 |
| `internal/node/pipeline` | 44 |
| `internal/node/depot` | 237 |
| All | 3,134 |

By whole files, one visit put in about 540 lines and took out 980. The rest is other work: parcels 1,200, [thin lines](thin-lines.md) 690,
[cheaper reads](cheaper-reads.md) and deflating 410, [proxies](proxies.md) and their pace 220, and reading accounts, memos and proofs 170. Some 880 are spread over other files.
None of that can go unless its feature does, so the aim is missed.
