# 256. One slow read from an archive ends `sealed log`

**Status: fixed.**

**Found by.** [The check on separate machines](../check-on-separate-machines.md), at 4e1e7339, in `apart-during`.

**How it shows.** `sealed log` ended as `unavailable` on two nodes whose bucket was whole but slow. Five minutes later both gave the same hash as the other 108. `sealed audit` walks in the same way.

**Cause.** `follow.Persist` asked again only within 5 s of its first request, and a node waits 5 s for its archive. So a read that timed out was never repeated.
Manifests had three more faults, found by reading. A walk gave each 3 s, which is less than the node's wait. The node reported a slow archive as "not held". And a retry fetched all of a block's manifests again.

**Fix.** A node that names a time to come back is alive, so a walk repeats that one request for five minutes. Each pause is an eighth of the time waited, which makes at most 45 requests, one at a time.
Any other `unavailable` has 5 s, as before, but counted from the failure. Each manifest has the time and the retries of a block.

One longer patience for every failure would have hidden a dead node for as long. Counting 5 s from the first failure, alone, covers 15 s, and that bucket failed reads for 38 s.

With real nodes and a real bucket that was frozen for 20 s, one walk gave all 48 blocks after 21 s. A walk of a stopped node ended after 5.6 s, with "connection refused".

**Left.** A walk of a node whose archive is gone for good now fails only after five minutes, and says nothing meanwhile. So does one whose archive always takes over 5 s for a page.

**Tests.** `TestAWalkAsksAgainAfterAnArchiveHasTimedOut`, `TestAWalkOutlastsASlowArchiveAndFetchesNothingTwice` and `TestAWalkGivesUpInBoundedTimeAndRequests`.
