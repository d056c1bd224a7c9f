# 538. Full archives with one bad file stopped handovers

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Two archives of four were full, and each had one flipped bit. Every draw lapsed.

**Cause.** A node with a known loss offered no keys until its refill had ended, which a full archive never allows. That came with [the proof of archives](../proof-of-archives.md).

**Fix.** An archive that refuses the new file holds up no offer, unless it has lost over half of its volumes. The node stays not ready.

**Tests.** `TestAFullArchiveWithOneBadFileHoldsUpNoOffer`.

**Cost.** Such a dealer cannot serve those volumes.
