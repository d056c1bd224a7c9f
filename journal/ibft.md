# Replacing CometBFT with IBFT

CometBFT's state machine was wrapped in about twenty rules of ours, and bugs 49, 103, 154 and 180 were all its timeouts. The commit "Run both ordering engines side by side, to compare them" has both engines.
With 64 dealers on ten shared cores at 1,000 trades a second, one run of each gave a worst-window p99 of 4,179 ms against 349 ms in `short_peak`, and 6,593 ms against 2,958 ms in `lockers`. So CometBFT was deleted.
