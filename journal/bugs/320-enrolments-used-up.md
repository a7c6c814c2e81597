Status: fixed

Found by: the review of 13a9591.

# 320: An account's 65th device is told to retire another

**How it showed.** A recovery key had added 64 devices. The next was refused with advice to retire one, which left the member with none, and still refused.

**Cause.** That bound shared its verdict with the bound of five devices in use.

**Fix.** It has its own verdict, `too_many_enrolments`, which says what helps, on the command line and in the wallet.

**Tests.** `TestLong_AMemberWhoHasUsedUpTheEnrolmentsIsNotToldToRetireADevice`.

**Cost.** One more verdict in the protocol.

**Second reader.** With the old verdict put back, its test failed as stated. The verdict's number agrees with the protocol's page.
