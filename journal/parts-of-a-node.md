# The parts of a node

`Node` had 56 methods. The type for one stretch of taking part in a committee embedded it and added 37, so any of the 93
could reach any state. We split it with no change of behaviour. [The package's comment](../internal/node/node.go) lists the parts.

| Option | Why, or why not |
|---|---|
| Smaller structs in one package | Nothing would stop the next method from reaching across. |
| A package for each stage of a sync | A sync's way could no longer be read in one file. |
| **A package for each owner of state** | Chosen. The compiler checks who uses what, and the stages stay together in `pipeline/sync.go`. |

Each part is given its neighbours as plain pointers. Three calls go against the order of imports, and are passed as functions:
admission asks the session to accuse a device, recovery drives rejoining and configures an engine, and rejoining asks recovery whether a handover contradicts the archive.

The cost is some 350 more lines, of imports, constructors and comments on exported names.

`pin` stays a package of its own. We meant to merge it with the web certificate as one package for TLS, but every client links
`pin`, and the certificate brings an ACME client. The certificate went into `home`, whose configuration it is.
