Status: fixed

Found by: a model that listed the known limits.

# 2205: Stewards can overlook that their ledger is on old rules

After every node was upgraded, the ledger kept each fault of its old rules, and nothing told the stewards to order the new ones.

**Fix.** Until they do, each of a steward's commands that reaches the committee says so on standard error, and the console lists it first among what needs attention. Nodes do not change the rules by themselves, since that takes the stewards' signatures and cannot be undone.

**Test.** `TestLong_ACommitteeOfTheSecondReleaseIsUpgradedInTheMiddleOfAMove` and `TestLong_AStewardSortsAndSavesReportsAndIsWarnedOfDuplicates`.
