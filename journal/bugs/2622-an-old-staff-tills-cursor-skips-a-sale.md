Status: earlier release

Found by: a model that tested the fix of [2203](2203-a-staff-till-reads-incoming-wages.md), with the real programs.

# 2622: An old till's cursor can skip a sale when the rules change

**How it shows.** A till for staff runs release 2.0.0, and reads its statement with `--limit`. Its cursor stops inside a block, after a typed payment. The rules then move to version 3, and `--after` passes over a sale of that block without a word.
It can happen once, and never to a script that has read to the end. This build refuses such a cursor with `bad_cursor`.

**Cause.** That release's cursor counts the lines of a block, and version 3 shows the till fewer. The count never leaves the till, so the nodes cannot tell such a cursor from one that was made since.

| Way | Why not |
|---|---|
| Go on showing the typed payments of old blocks | Any till that is added later would read all the past wages. |
| Refuse to start at an old block that has a withheld line | A till whose last sale is in such a block could not poll, even with a new cursor. |

**Test.** `TestAReleasedStaffTillsCursorSkipsNoSaleWhenTheRulesChange`, which is expected to fail. It shows the nodes' side, and runs no old program.
