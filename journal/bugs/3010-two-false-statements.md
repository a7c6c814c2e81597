Status: fixed

Found by: a model that read the documents against the code.

# 3010: Two statements in the documents were false

The changelog said that a crowd "no longer jams the nodes", while [bug 1500](1500-a-crowd-kept-its-own-overload-going.md) was open. The architecture said that CometBFT "runs unchanged", although a node replaces its write-ahead log and uses one of its queues by reflection. Both now say what is so.
