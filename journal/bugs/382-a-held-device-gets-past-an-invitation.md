Status: fixed

Found by: a model, as second reader of the fix of 303.

# 382: A held-back `add_device` gets past a later invitation

**How it showed.** The stewards ordered an impostor's phone added, and got no answer. They then invited the member, which shuts out every other device. A node delivered the first order afterwards, and the phone was on the account.

**Cause.** The stewards' `add_device` rested on nothing about the account.

**Fix.** It rests on their last decision of the recovery key. A thief cannot decide that.

**Test.** `TestAHeldBackDeviceDoesNotGetPastALaterInvitation`, seen to fail first.

**Cost.** If a new key and a new device are proposed together, and the key is approved first, the device must be proposed again.

**Second reader.** The test failed with the fix taken out. By reading, no key of the member's can decide the cell that it rests on.
