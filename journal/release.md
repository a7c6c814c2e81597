# A release that anyone can rebuild

**The problem.** Seven operators who do not trust each other all run one program, and members load its wallet. Whoever builds it could put anything in, unless the others can build the same bytes.

| Choice | Instead of | Because |
|---|---|---|
| [A Go program](../tools/dist) writes the archives | `tar` and `gzip` | Their flags and their output differ between systems, and a build should need only Go and make. |
| The Makefile has the number, and git gives only the commit | Go's own stamp | That stamp holds the nearest tag, so a clone without tags builds other bytes. |
| The files of `deploy/` are named one by one | the whole folder | The runbook has operators put a password there. |

**The check.** We built one commit three times with Go 1.26.8, on one machine:

1. in a plain clone;
2. in a clone with a space in its path, umask 077, files dated 2011, another time zone, an empty build cache, a tag `v9.9.9`, `GOAMD64=v2` and a stale file in `web/built`;
3. minutes later, with no git at all: from exported files, with `COMMIT=` and with only `go` and `make` on the path.

The archives were the same each time. Seven nodes ran from the one for Linux on amd64, confirmed a payment, and served the very `wallet.wasm` that both clones had built.

The programs for arm64 and for macOS have not been run, and no build was made on another kind of machine. The archives are not signed.
