Status: fixed

Found by: `TestLong_TwoTabsPayingAtOnceNeitherForkTheLogNorPassTheGrant`, on a busy machine.

# 646: With no signal, each payment that does not fit is refused two seconds late

**How it showed.** `TestLong_TwoTabsPayingAtOnceNeitherForkTheLogNorPassTheGrant` ran out of its 90 s once, at a load of about 300. It took 47 s even on a quiet machine.
Timed one by one, each tab's 20 payments took about 0.17 s each, and its 20 refusals 2.1 s each.

**Cause.** A payment that does not fit first tries a fetch. If that fails, the device takes its request back, and tries for two seconds to tell the committee. It did so even if no node had shaken hands, so that the committee could not have had the request.
With no signal, those two seconds always ran out. The lock between the tabs was not the cause.

**Fix.** The device still takes the request back, but tries to tell the committee only if the client has sent something to a node since the fetch began.

**Tests.** `TestAFetchThatNeverLeftTheDeviceKeepsNobodyWaiting`, in `client`, on a simulated clock: without the fix it waits two seconds.
The test that showed it is unchanged. Its 80 tries took 46 s before the fix, on a quiet machine, and 13 s after it, on a busy one. The whole test passed in 37 s at a load of about 260, in one run.

**Cost.** After a fetch that reached no node, the device's log and any earlier withdrawal go with its next message, even if signal returns within those two seconds.
The first refusal after signal is lost may still wait, since a browser's connection counts as open for 20 s after a reply.

**Second reader.** Without the fix its test failed, by two seconds. By reading, every request passes the one place that counts it before it leaves, and neither the command line's transport nor the browser's sends it while connecting.
A request that reached a single node, and got no answer, was still taken back (`TestAFetchThatReachedOneNodeUnansweredIsTakenBack`). That was not tried in a browser.

**Second reader.** Later, one of its tests failed when the device always told the committee, and the other when it never did. By reading, another call on the same client can only make it wait, never make it keep quiet.
