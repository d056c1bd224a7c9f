# 261. Copies that queue at a pool mate are rebuilt

**Status: fixed in part.**

**Found by.** `make test-narrow`, on 16 cores and in memory. Both standbys at 1 MB/s were in time, but took in over 11 MB for a backlog of 5.0, and rebuilt 46 and 56 columns.

**Cause.** Traces of real nodes showed a window of about 1 MB, and so up to 90 copies queued on one mate's connection. They came steadily, but all late. After a second with no timely answer the mate no longer counted as serving.
Every waiting column was then rebuilt, over some 20 connections that took the link from the mates' two.

The first guess was the fix of [bug 255](255-a-fast-link-passed-for-narrow.md). A node without it rebuilt 41 columns in the same way, at 500 KB/s. We have too few runs to say whether that fix makes it likelier.
Earlier runs of the target had backlogs of about 3.3 MB, and in ours that size hardly shows it.

**Fix.** A late copy from a mate that is serving keeps it serving. A liar could already keep its place with one timely answer a second, and still needs one answer a second.

Real standbys of both builds returned side by side, in three runs with 31 seats on three cores. The backlogs were 5.4 to 5.9 MB.

| | Before | With the fix |
|---|---|---|
| 1 MB/s, 18 nodes: those that rebuilt, and the most taken in | 2, and 17.9 MB | None, and 7.6 MB |
| 500 KB/s, 6 nodes | 6, and 12.0 MB | 1, and **12.7 MB** |
| Three earlier runs, short of CPU, with 30 nodes at 500 KB/s to 1 MB/s | 6, and 8.8 MB | 1, and 7.3 MB |

Letting any copy of under 4 s restore a mate's place did no better in those earlier runs.

**Left.** That one node's window was 1.3 MB, so its copies queued for over the 4 s that one is waited for. A longer wait would let a liar hold a column for as long, even one that a vote needs.
The window should not grow so far on a link that drops packets. That was not tried.

**Tests.** `TestCopiesThatQueueAtAMateAreNotRebuilt` fails without the fix, and `TestMatesThatTrickleLateCopiesCannotStarveANode` guards against liars. `TestCopiesThatQueueForLongAreNotRebuilt` is expected to fail.
