Status: open

Found by: a model that tested the table of sales.

# 2665: An upgrade that does not fit can use up Chromium's quota

**How it shows.** A wallet of either release has some room, but too little for its upgrade. The upgrade fails and loses nothing, but payments may then fail with `not_saved` until the member frees some space or the browser tidies its files.
In 27 starts of such wallets, with 30 to 850 KB to spare, 8 payments failed. Three of those followed a refused upgrade. In the others, the browser's own tidying or a finished upgrade had taken the room.

**Cause.** Chromium writes a transaction to its files before it checks the quota. A refused write of 900 KB raised the usage from 330 KB to 1,230 KB.

**What was tried.**

- `navigator.storage.estimate()` cannot tell whether a write fits. It reported 10 GiB free under every quota.
- Each large write first stretched an empty file in the origin's private file system, which gives its room back. The usage then stayed level. But Chromium refused 300 KB under a quota of 1 MB that was unused, so this stopped writes that fit, and we took it out.
- Deleting another of the origin's databases after the refusal was meant to make Chromium tidy its files. The usage fell only from 986 KB to 981 KB, under a quota of 500 KB, and was no lower after a restart.
- Smaller transactions were not tried. Those that succeed take the same room, and deleting them does not free it at once.

**Test.** `TestLong_ALargeWriteThatDoesNotFitLeavesItsRoom`, in `web`, is expected to fail.
