Status: fixed

Found by: a rehearsal of the federation, on nodes that could open 3,500 files.

# 1800: A crowd took all of a node's descriptors

**How it showed.** A node stopped with "too many open files", when it tried to open a file of its own.

**Cause.** The door counted its seats against the limit on open files, but always had 6,144 places. Any limit below about 8,000 was therefore unsafe. The shipped unit allows 65,536.

**Fix.** The door has no more places than the limit leaves it.

**Test.** `TestACrowdLeavesTheStoreItsDescriptorsUnderALowLimit`.
