Status: fixed

Found by: not recorded. It is what the fix of 618 left.

# 619: Nodes that have missed a handover told a new device that it was not added

**How it showed.** A device was added after a handover, and could reach only a quorum of the old committee that lacked the handover's certificate. `device join` said `not_allowed`, though the key was on the account.
With running nodes it took no liar, only lost votes. A new recovery key's read was refused in the same way.

**Cause.** A quorum's refusal is believed, and nothing showed that the quorum was in office. But 2f+1 nodes signed the handover, so every quorum has an honest node that has applied it. That node refused all the same.

**Fix.** It is made where the knowledge is, so it holds for every command and query, whoever sends it.

- A node that has applied a handover refuses nothing more in that epoch. It says `unavailable`.
- A node that has gone on to the next epoch may be behind there. Its refusal of a command always came with its handovers. Its refusal of a query now counts only once the client has had its status, which has them.
- The command line said that a key was no steward's if it heard of no handover within five seconds. It now says so only on a quorum's refusal, and otherwise `unavailable`. Work on files, which needs no network, says that it goes by what the machine knows.
- The console called a key `not_a_steward` if it could read the inbox, but the answer was from before its appointment. It now says `unavailable`.

Waiting for a newer block was not built: a mistyped account would wait up to 30 s, or a stranger would have to be able to cause a block.

**Tests.** `TestAQuorumThatLacksItsHandoversCertificateRefusesNoNewKey`, with running nodes; `TestNodesThatHaveMissedAHandoverCannotTellANewDeviceThatItWasNotAdded`;
`TestANewStewardWhoCannotHearOfTheChangeIsNotToldThatTheKeyIsNoStewards`; `TestAKeyThatIsNewInOfficeIsNotToldFromAnOldHeightThatItHasNone`. Each fails without its part of the fix.

**Test whose setting changed.** In the second, none of the five old nodes had seen the handover. That takes three liars, as [618](618-a-retired-quorum-denies-a-new-device.md) explains.
One of the five has now signed it and gone on. The demand is the same. The first test has the other case, in which those that signed lack the certificate, and makes the same demand of the real client.

**Cost.** A query that a quorum refuses takes one more round trip to each of its nodes. While a handover lacks its certificate, a bad request gets `unavailable`, and not its reason.
A wrong `--key` with no committee in reach waits for the timeout. No format changed.

**Second reader.** The first, second and fourth tests failed without their parts of the fix. With the three signers killed and started again, still without the certificate, none of 600 reads in ten seconds was refused with `not_allowed`.
The old setting was beyond the fault model: two quorums share three nodes, and an honest one saves a block before it signs. The case that it stood for, signers without the certificate, is the first test's.
