Status: fixed

Found by: the outside check, seed 8100016.

# 610: The check from outside expected dues of accounts that were not yet open

**How it showed.** Seed 8100016 broke `right_dues` 136 times: "account 93 has paid and owes 0, where 12 fell due".

**The cause** was in the check. Its new faults open accounts in the course of a run, and it held them to every `--now` charge since the start.

**The fix.** A charge that took effect before an account was ordered opened is not its own, and one that may have is allowed either way. All other accounts are judged as before.

**The test** is the same record, with a bound on the height of the opening added by hand, since it lacked one: every promise then held. The doctoring "dues at a lower rate" must still be caught in every run.
`TestDuesAreOwedFromAnAccountsOpening` judges made-up readings on each side of an opening.

**Cost.** None to the system: no shipped code changed.

**Second reader.** Sound. The excuse reaches only accounts that a fault opens, which the check did not have before, and only charges that were signed before the opening was confirmed.
