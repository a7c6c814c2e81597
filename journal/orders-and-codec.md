# One table of orders, and one codec

## Orders

A kind of order was named in seven files: the codec's switch, the ledger's switches for authority and for effect, the command line's
commands and its wording, and the console's drafting, buttons and second wording. Nothing held them together, and they had drifted.
The console did not show that a new device replaces others, or can only receive, so a steward signed that unseen. And the ledger's
last `default` answered OK to any action that it had no case for.

| Option | Why, or why not |
|---|---|
| One table in the ledger, effects included | The wallet and the console would link the ledger. |
| One table in `protocol`, commands' help included | Every phone would download the command line's help. |
| **A row in `protocol`, an effect in the ledger, a row for the command** | Three files. A test holds the first two together, and an action with no effect is refused. |

A row's wording is a list of phrases and values, not a string, so that the console can still add the member's name and format
money for the reader's region. The cost is that the wording of orders is no longer in the console's one file of words.
The console's page for a member takes its buttons from the table too. An order that is not about one member, or that needs more
than an amount, is shown, signed and submitted there with no further code, but needs a form of its own to be drafted there.

## The codec

The protocol, the ledger's checkpoint and a device's records each had their own reader and writer, with the same habit of keeping
the first error. They now share `internal/platform/codec`. No byte was to change, so the codec has two kinds of number:
the protocol's unsigned ones, and the signed ones of the two files. The checkpoint passes through it a buffer at a time.

Three alternate runs on one core of a busy machine, before and after:

| | Before | After |
|---|---|---|
| Save a spend | 272–329 ns | 277–328 ns |
| Verify a sync of 500 | 84–106 µs | 94–101 µs |
| Apply a block | 50–72 ms | 45–95 ms |
| Write a checkpoint of 400,000 rows | 40–55 ms | 41–55 ms |
| Read it | 159–201 ms | 111–155 ms |

Only reading a checkpoint differs by more than the noise: it no longer takes its numbers from the file a byte at a time.

Frames of a fixed width stay on `encoding/binary`: the archive's and a device folder's checksummed records, `client/wire`, the peers' frames, and the
history's keys, which must sort. Each is a few calls that read a header from a stream or patch a checksum in place, which the codec does not do.

We expected both changes to leave fewer lines. They left about 270 more: the tables spell out what the switches shared by
falling through, and the codec's exported names need comments, while the protocol still needs its own fields and error codes on top.
