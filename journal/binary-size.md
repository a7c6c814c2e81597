# What can go from the node's 80 MB?

`tallyline-node` was 79.6 MB, and linked 123 outside modules. We blamed libp2p, a network stack that comes with CometBFT and that we
never use. **That guess was wrong: libp2p costs about 4 MB, and one unused debugging page cost 20.**
The node that `make dist` builds is now 46.1 MB, with no change to its code.

Sizes are for linux/amd64, with Go 1.26.8, CometBFT 0.40.1 and no cgo, on the code of 7b63ec7. A megabyte is a million bytes.

| Option | MB | With gzip | Taken |
|---|---|---|---|
| as it was | 79.6 | 35.4 | |
| `-trimpath` | 79.5 | 35.3 | `make dist` had it already |
| no debugger's tables (`-w`) | 65.8 | 21.6 | |
| no symbol table either (`-s -w`) | 60.0 | 20.8 | |
| `-tags grpcnotrace` alone | 59.4 | 26.1 | **`make build`, and the tests** |
| that tag and `-w` | 49.7 | 16.4 | |
| that tag and `-s -w` | **46.1** | **15.9** | **`make dist`** |
| those, and the tags `nodebug` and `nethttpomithttp2` | 45.6 | 15.6 | no: it takes away HTTP/2 for half a megabyte |
| `-w`, and no inlining in libp2p, pion, QUIC and gRPC | 65.3 | 21.2 | no: half a megabyte |

On arm64 the node is 43.7 MB. Stripping also takes `tallyline` from 13.2 MB to 9.2.

## Why one tag is worth 20 MB

CometBFT's application interface imports gRPC, which imports `x/net/trace`, which draws a page with a template. A template can call any
method by name. Once the linker finds that one may run, it keeps every exported method of every type that can reach an interface,
in all 123 modules. gRPC's own tag `grpcnotrace` leaves that import out, and the linker can then drop unused methods again.
Any new import that runs a template would undo this silently, so `TestTheLinkerCanDropTheNodesUnusedMethods` looks for one.

A stripped node still prints stack traces with files and lines, and its profiles still name functions; we checked both on a running committee.
Delve and `perf` need the binary from `make build`.

## What stays

| Part | MB | Why it stays |
|---|---|---|
| the wallet and the console, as WebAssembly | 14.5 | Embedded with gzip they would be 3.8. But an operator's compressed download would be no smaller, and the node would need code to unpack them. |
| libp2p, with WebRTC and QUIC: 68 modules | about 4 | CometBFT's `consensus` has a test helper outside its tests, `wal_generator.go`. That imports `privval`, whose `noise_listener.go` imports libp2p. No tag leaves it out, so only a fork could. |
| gRPC, goleveldb and testify | about 1 of machine code, before the tag | CometBFT's own packages import them. |
| Brotli | 0.2 of machine code, and its dictionary | It compresses the wallet for phones. |

The figure for libp2p is the difference between two empty programs that import CometBFT's `state`, `p2p` and `proxy`, with `privval`
and without: 16.0 MB against 12.1. No import of ours brings in a stack that we do not use.
[The list of what the node links](../cmd/testdata/tallyline-node.txt) is now checked by a test.
