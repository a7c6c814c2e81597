Status: fixed

Found by: a model, as second reader of the fix of 344.

# 346: A sync that cuts a grant, and then fails, says that the device has nothing

**How it showed.** In a test of the client, a phone was capped at 3.00, and the second request of its sync ([344](344-a-grant-is-renewed-above-its-cap.md)) was refused outright, as one over its budget is.
`Reconnect` said that it had been refilled, with nothing to pay from, though it could pay 3.00. By our reading, `tallyline sync` would print that as a success.

**Cause.** The sync was declared done after the first answer, but the second's empty result was returned.

**Fix.** Whatever ends the second request, the sync tells what the device has.

**Test.** `TestASyncThatCutsAGrantAndThenFailsTellsWhatTheDeviceHas`, seen to fail first.

**Cost.** None.

**Second reader.** Without the fix its test failed.
