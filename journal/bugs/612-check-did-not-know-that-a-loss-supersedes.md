Status: fixed

Found by: the outside check, seed 8100054.

# 612: The check from outside called it a wrong refusal when an accepted loss superseded an order

**How it showed.** Seed 8100054 with `--disaster wipe_3` broke `no_false_refusal` five times, with orders that got `superseded` just after the recovery.

**The cause** was in the check. The rule that an accepted loss supersedes every order from an earlier epoch was newer than it. The orders were signed afresh.

**The fix.** `superseded` is also right if a certified handover that accepts a loss lies between what the order had seen and its block.

**The test** is the same record, in which every promise then held. The doctoring "an order superseded by nothing" guards the other side.
`TestAnOrderIsSupersededOnlyWithCause` holds both sides.

**Cost.** None to the system: no shipped code changed.

**Second reader.** The fix is sound, but the excuse for `superseded` around it was too wide, and is now narrower. It had covered any order in a run that put all disks back, any pay-out, a member's order when the stewards changed,
and an order whose only rival was itself superseded. A change of committee was drafted again whenever it was superseded, and now only after a refusal.
In the check of commands, `stewards_changed` left any earlier try open. Now the order must have no name, and a change of stewards must overlap it (`TestStewardsChangedIsExcusedOnlyWithCause`).
`over_budget` is excused only for the one device that floods, and was left as it is.

**Second reader of those tightenings** (d9cac0a). Sound: each excuses only cases that were excused before, and fewer. With the older `check.py` and the older `commands/run.py` put back in a copy, the case of each test failed; with the new ones both pass.
By reading, two excuses are still a little wider than the rule. A rival order counts though its result never came, or came only after the refusal. And any overlapping try to change the stewards counts, even one that was refused, or the very order that is judged.
The check does not know the marks of [180](180-an-order-from-a-lost-epoch.md) and [183](183-honest-nodes-resume-in-two-steps.md), which could make it raise a false alarm, but not pass a wrong refusal.

**Both are now narrower.** A rival must have been confirmed by the refusal's height, or a reading at that height must show what it ordered. A change of stewards must be another order than the one that is judged,
and the judge demands at the end that it was carried out. The two tests have the new cases.
