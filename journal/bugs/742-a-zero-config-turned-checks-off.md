Status: fixed

Found by: the model that tested the clients, at a0af2978.

# 742: A Go client that followed the documents paid a request twice, and never heard of a bounce

**How it showed.** A program that opened its device as [device.md](../../docs/device.md) showed paid one request twice, called one receipt good at two tills, and gave no notice of a payment that bounced.
With a history, it still gave no notice. The command line and the wallet set both fields, and were not affected.

**Cause.** Two zero values in `device.Config` were the lab's way to make light devices, and said so nowhere that a caller would look. No `History` skipped the checks against it, and a `Recent` of 0 skipped the search for bounces.

**Fix.** `Open` and `Create` refuse a `Config` with no `History`, and say where to get one. A `Recent` of 0 means 100. The example has a history, and syncs with `Refresh`.
The lab, the benchmark and tests ask for the old meanings with `Light`. That is off by default, and is only for them. What it saves was not measured.

We did not give such a device an empty history instead. Nothing would fill it, so the log would grow for ever and every typed payment would be pending, with no word of why.

**Tests.** `TestADeviceIsNeitherMadeNorOpenedWithNoHistory` and `TestADeviceWithTheLeastConfigHearsOfABounceAndPaysARequestOnce` fail without the fix.
The tester's program now stops with the error under the old example's config. Under the new example's, its script shows one notice, `already_paid`, and the receipt good at one till.

**Tests that changed.** Those that made a device with no history, or with no recent entries, now set `Light`. Their devices and their demands are as they were.

**Cost.** A program that gave no history must give one. One that gave no `Recent` keeps 100 more entries. No format changed.

**Tester.** A second tester ran the first tester's program against seven real nodes: the old example's config is refused, and the new one hears of the bounce, pays once, and has the receipt good at one till. Both tests fail with the fix taken out, and no limit, workload or seed was seen to change in the tests that now set `Light`. One more zero value of the kind remains ([749](749-refresh-with-no-options.md)): `Refresh` with no `MaxNews` keeps no lines, so a second device that had synced paid the same request again.
