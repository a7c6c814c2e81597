Status: fixed

Found by: a tester, at 0442c302. It is older than this round, and the fix of [bug 4190](4190-a-repeated-order-kept-its-secret.md) missed it.

# 4425: A removed steward keeps the key of a device that is added afterwards

**How it showed.** A steward's `device add --device DIR` lacked a signature, and left its key in the folder. After that steward's removal the others ran it again, and a copy of the folder spent 1,000.00.

**Cause.** The list of the secrets that a steward can see left out devices' keys.

**Fix.** The folder has `custody.json` until the device is added, with the block at which its key was drawn. If a steward has left since, the stewards' command fails with `key_seen`, unless an earlier try added the device.

**Test.** `TestLong_ADeviceThatARemovedStewardHasSeenIsNeverAdded`, in `e2e`.

**Cost.** One more query. A folder from `device new` or an earlier release has no record, and is refused if any steward has ever left. `--public-key` adds it, and its signers must know whose key that is.
