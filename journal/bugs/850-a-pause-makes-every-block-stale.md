Status: fixed

Found by: a model, as second reader of the fix of 340.

# 850: With short grants, the pause between blocks stops confirmation for good

**How it showed.** A second reader of [340](340-idle-blocks-grow-the-archive.md) gave four engines a heartbeat of 50 ms and the longest pause. They made 79 blocks in a minute, and none took the command that was waiting.
By arithmetic, a ledger whose grants last three seconds or less, which `up` allows, would get there by its own heartbeats, after some minutes of quiet. A real committee's heartbeat is 30 s, and was not affected.

**Cause.** A block's time is that of the last block's votes, and a proposer puts no command in a block that is over two heartbeats old. The pause alone made it older than that. The empty blocks then kept the pause going.

**Fix.** A block may be older by the pause that came before it.

**Tests.** `TestCommandsGetThroughAPauseThatIsLongerThanTwoHeartbeats`, which fails without the fix.

**Cost.** During a pause, a command may be judged by a time that is up to 0.75 s older, within [the minute](910-a-time-over-a-minute-old.md). The heartbeats of a ledger whose grants last under ten seconds still run up the debt, so in the end it makes two blocks a second when it is quiet.

**Second reader.** Without the fix its test fails, with 79 blocks and the command still waiting. By reading, nodes that pause unequally still back each other's blocks, since a voter allows 10 s more than a proposer.
