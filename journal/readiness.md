# Telling operators the truth

## The problem

`/readyz` said 200 once a node answered clients, which a wiped node does a few blocks before it may vote. A reviewer who wiped nodes in
pairs by it halted two runs of four. `status` said "1 to spare" while two releases could not agree on any block. The alerts went nowhere,
a dead machine alerted only itself, and a restart cleared the alert for a lost quorum, because that rule required a ready node.

## The choice

Every one of these judged by what should follow from a state: it is past the heights that it sits out, it has links, so it must be working.
Now **a node is ready only on evidence**: it has signed a vote in this run, a block has been certified since it began, and one has been in the last
two heartbeats and five seconds. A starting node asks for a block, so an idle committee does not keep it waiting. That costs a block or two for each start,
and nothing while all is well.

We first had the engine itself ask for that block. Its tests then could not tell which height was in flight, and the engine does not know about
certificates anyway, so the node asks.

`status` believes what more than f nodes say of another over that node's own word. It believes any ready node that says it cannot reach another, since
the worst that a liar gets from that is a postponed restart.

## Trials

That evidence was still indirect, and [three more cases](bugs/1100-ready-while-no-sync-is-confirmed.md) got past it. These were the options. Only the last was built.

| Option | Why not |
|---|---|
| Be ready only if peers were lately heard | A resumed node hears at once all that waited in its sockets. It does nothing for disks or clocks. |
| Have the engine report blocks whose time is too old for commands | The node with the slow clock finds them fresh. It does nothing for disks. |
| Count members' requests that time out | An idle committee has none, and it would leave readiness to whoever can make a request fail. |
| Send a trial command, and wait for its confirmation | Chosen: it is the very thing that `ready` claims. |

A trial is the recall of an expired order that never was. Every build carries that out, it has no signature to check, and it changes nothing.
One counts only if it began after the last cause for doubt: a start, a lost link, falling behind, or 1.5 s in which the node did not run.
A node sends one every 2 s while in doubt, every 5 s while commands wait there, and otherwise once a minute. So an idle committee makes up to seven blocks a minute where it made two.
A fault that begins while nobody syncs shows within 75 s, and under load within 20 s.

## Alerts that survive a restart

A rule with `for:` starts again whenever its series has a gap, and a node that is being restarted every ten seconds is never down for two minutes.
So the rules that matter ask what was seen over a range: the quorum was lost in the last ten minutes, and the node was not ready once in the last two.
The restarts themselves have an alert, since systemd no longer gives up.

Whether a peer is up comes from the links that are open anyway, and whether it votes from its votes. Nothing new is sent.

## Naming liars

A false vote, block, certificate or catch-up reply came over a link that proves its sender, and two conflicting votes are signed. A false command in a block
is only counted: its proposer may have taken it from another node in good faith, since nodes order bytes before checking them.
