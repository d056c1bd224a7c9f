# 54. A new dealer waited 10 s for a staller, and saving with it

**Status: fixed.**

**Found by.** The seeded search showed an unexplained wait, which the documents of 1724c7b admitted. An independent review of ordering traced a like one there.

**How it showed.** A review of ordering traced a slow trial of the seeded search, of seed 308780000169, to a new dealer that waited for columns after its first requests for them had failed. That fitted the fetcher's wait of 10 s for a staller, which is as long as P18 allows for everything. Whether it also explains the 21 s that seed 625264000265 once took is not known.

**Cause.** A search asked each peer once, and ended only when no request was open. If the honest dealers' calls failed, as during a partition, one liar that never answered kept the search open for 10 s, and so kept the node from asking them again.

**Fix.** Searches for manifests, columns and single blocks are now persistent. While one waits for a late peer, it asks the dealers that failed it again, each after 500 ms, in turn with the standbys. A repeated request does not keep the search open, or else liars could keep a lost batch from being reported or written off.

**Tests.** `TestARepairThatHasFailedDoesNotWaitForAStaller` runs whole nodes, and printed `the column came 8.494s after the honest dealers could give it` without the fix. `TestAPersistentSearchGoesBackToTheSourcesThatFailedIt` has 21 lying dealers, with and without 536 silent standbys. With no repeats its searches ended empty after 9 s and 42 s, and with them each is met within 0.8 s. `TestRepeatedRequestsDoNotKeepASearchGoing` checks that a search for a lost piece still ends. Both seeds of the search were run once more with the fix, and their slowest step took 2.9 s; they were not slow in every run before.

**Cost.** While a peer stalls a search that no dealer can meet, each dealer is asked up to twice a second, within the window.

**Attempts to break it.** An independent review ran 10,000 searches of every kind through a real fetcher under the race detector, in simulated time, with callers that give up and peers that fail, lie or stall at the moments when requests become late. Every search ended, and nothing was left in the window. Half of those searches were persistent. Its attack did not measure what many lost batches beside one staller cost other searches.
