Status: fixed

Found by: a model that tested the clients.

# 2223: A check of a name goes by an old name

**How it showed.** After the stewards corrected two members' names, `pay --name "Ann Lee"` paid 400.00 to Bob Roe, with full signal.

**Cause.** A device that had the expected name in its table did not ask the committee.

**Fix.** It always asks.

**Cost.** A check of a known payee now needs signal, and counts towards the account's few checks a day.

**Test.** `TestANameThatHasBeenCorrectedPassesNoCheckOnADeviceThatKnewIt`.
