# 106. On a very slow disk, old secrets outlive their deadline

**Status: open.**

**How it showed.** Once [its script ran again](87-one-machine-did-not-run.md), `erasure` with 16 dealers at 300 trades a second failed P12 in both of two runs. There four nodes share a disk that is held to 40 operations a second. Secrets stayed for up to 11.5 and 10.5 s, where 5 are allowed, and key shares for up to 21.4 and 20.6 s, where 15 are. All were erased in the end, and no other check failed. Commit 1724c7b, from before the fixes in this folder, failed one such run too, with 7.7 s for secrets. The machine was overloaded with other work in all three runs, and none was made on a quiet one. They are too few to tell whether the fixes made it worse.

**Cause.** The lab counts from when the closing block is in a node's log, synced or not. The node erases its secrets, and begins the grace of its key shares, only once that block is durable. In the worst case the block was in the log 11 s before the node took it as its tip, and the secrets went at that moment. The cross-check counts from the tip, and saw at most 9.9 s for key shares.

**Fix.** Not yet attempted. Erasing before the sync is not safe as it stands: a loss of power could then leave dealers with neither the closing block nor the keys to decide it again, which P12 also forbids. What is left to try is to make the block durable sooner, apart from the columns that share its log.

**Tests.** `TestSecretsGoInTimeThoughTheClosingBlockIsSlowToSync` holds up that one sync, and is expected to fail with `still has its secrets 5 s after the closing block`. Its control is `TestAnErasureWaitsForNoOtherWork`. `make test-one-machine` fails on this bug, with its limits unchanged.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
