# Bugs that tests found

## A restarting node panicked when a peer asked for its blocks
Found by the end-to-end test that kills three nodes and starts them together: 5 runs of 8 failed. A node that had
caught up from the archive closed and emptied the engine's block store while it was answering another returning node
from it, and CometBFT panics on a closed store. Answers now hold a lock that closing and emptying wait for.
