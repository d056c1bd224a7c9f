# 160. A gateway that had the last block without its manifests did not offer it for a look-up or a stream

**Status: fixed.**

**Found by.** Reading the fix of [bug 88](88-missed-seal.md). The test below then showed it, in simulation.

**How it showed.** Four of seven dealers went down with the gateway that took the last trade, and the other three had missed its seal. The second gateway had the block, but its calls for the manifest had failed for the 5 s that it tries. Reading that trade by its ID, and `find`, still failed as `unavailable` after a minute, though a threshold of its holders was up. Nothing was lost.

**Cause.** A gateway offered its last block only after a read or a request for the registry fell short. It answers look-ups and calls for blocks from memory, but without the manifest it must put them to the dealers, who lacked the block. The reader therefore never got as far as a read. To show the seal was no help, since a gateway passes on only the seal of a block that it lacks.

**Fix.** A gateway that lacks a manifest of its last block also offers that block when a look-up or a call for blocks fails. The offers share the old limits: none until no block has come for a second, and then one a second.

**Tests.** `TestAGatewayOffersItsLastBlockThoughItLacksAManifest` has a case for each call. Without the fix they printed `too few dealers answered to tell whether the trade is saved` and `7 nodes together could not give enough`. It was not tried on real processes.

**Cost.** None for a gateway that has the manifests of its last block. No message or format changes.

**Attempts to break it.** An independent tester read the change, and found no way past the limits on offers. Look-ups and streams on real processes gave no wrong answer while nodes and gateways were killed and paused, in the runs for [bug 158](158-calls-outlive-their-deadline.md). A missed seal together with a missing manifest was not staged there.
